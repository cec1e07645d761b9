package dev.currant.client.internal.connection;

import dev.currant.client.CurrantException;
import dev.currant.client.internal.config.Login;
import dev.currant.protocol.HealthReply;
import dev.currant.protocol.resp.RespEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates one connection, and does so again when the password changes, so that the node can
 * revoke the earlier one without closing the connection. Owned by one I/O thread.
 */
final class Authenticator {
  /** The tag of a repeated {@code AUTH}. */
  static final long AUTH_TAG = HealthReply.VERSION_NOTICE_TAG + 1;

  private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

  private final Login login;
  private String sentPassword;
  private boolean wasRefused;
  private long sentNanos;

  Authenticator(Login login, RequestSender sender, long nowNanos) {
    this.login = login;
    this.sentPassword = login.getPassword();
    this.sentNanos = nowNanos;
    sender.enqueueControlCommand(
        RespEncoder.encodeCommand(login.formatCommand(sentPassword).toArray(String[]::new)));
  }

  /** Queues an {@code AUTH} unless the node has accepted the current password or was just asked. */
  void renewAuthentication(RequestSender sender, long nowNanos) {
    String password = login.getPassword();
    if (password.equals(sentPassword)
        && !(wasRefused && nowNanos - sentNanos >= RETRY_INTERVAL_NANOS)) {
      return;
    }
    sentPassword = password;
    sentNanos = nowNanos;
    wasRefused = false;
    List<String> command = new ArrayList<>(List.of("TAG", Long.toString(AUTH_TAG)));
    command.addAll(login.formatCommand(password));
    sender.enqueueControlCommand(RespEncoder.encodeCommand(command.toArray(String[]::new)));
  }

  /** After a refusal, the connection keeps the rights of its earlier password. */
  void receiveReply(@Nullable CurrantException error) {
    wasRefused = error != null;
  }
}
