package dev.currant.server.io;

import dev.currant.server.security.ClientTls;
import dev.currant.server.security.CredentialStore;
import dev.currant.server.security.Login;
import dev.currant.server.security.PeerTls;
import dev.currant.server.security.User;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of TLS that the client port accepts. Thread-safe.
 *
 * @param clientHandshakeExecutor apart from the peers', so that clients' handshakes do not delay
 *     theirs
 */
public record ListenerTls(
    PeerTls peerTls, CredentialStore credentials, Executor clientHandshakeExecutor) {

  /** The handshake has verified the certificate, but its secret may have been retired since. */
  void authenticateNode(Connection connection, SSLSession session) {
    Login login = Login.NodeLogin.readSession(session);
    User user = login.findUser(credentials.getCredentials());
    if (user == null) {
      connection.closeImmediately();
    } else {
      connection.getAuthentication().setUser(user, login);
    }
  }

  /** Returns null if only forwarding nodes use TLS. */
  @Nullable ClientTls clientTls() {
    return credentials.getCredentials().clientTls();
  }
}
