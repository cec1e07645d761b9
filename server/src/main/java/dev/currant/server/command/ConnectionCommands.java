package dev.currant.server.command;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.metrics.PrintableText;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.CredentialStore;
import dev.currant.server.security.Login;
import dev.currant.server.security.User;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The commands that Redis clients send while they connect. Owned by one I/O thread. */
final class ConnectionCommands {
  /** The Redis version whose handshakes and reply formats these commands follow. */
  static final String REDIS_VERSION = "7.2.0";

  private static final int MAX_NAME_BYTES = 256;

  private final Arguments arguments;
  private final RespWriter writer;
  private final CredentialStore credentials;

  ConnectionCommands(Arguments arguments, RespWriter writer, CredentialStore credentials) {
    this.credentials = credentials;
    this.arguments = arguments;
    this.writer = writer;
  }

  /** Keeps the commands after a refused one from running with another meaning than intended. */
  void observeRefusal(ClientSession session, @Nullable CommandType type) {
    session.refusedModes.observeRefusal(type, arguments);
    if (type == CommandType.CLIENT
        && arguments.matchesName(1, "REPLY")
        && (arguments.matchesName(2, "OFF") || arguments.matchesName(2, "SKIP"))) {
      // The client would attribute every later reply to the wrong command.
      session.connection.closeAfterReplies();
    }
  }

  void executeCommand(ClientSession session, CommandType type) {
    switch (type) {
      case ECHO -> writer.writeBulk(arguments, 1);
      case HELLO -> executeHello(session);
      case CLIENT -> executeClient(session);
      case AUTH -> executeAuth(session);
      case READONLY, READWRITE -> {
        session.readOnly = type == CommandType.READONLY;
        writer.writeStatus("OK");
      }
      case SELECT -> {
        if (!arguments.getText(1).equals("0")) {
          throw new CommandException("database is " + arguments.quoteText(1) + "; only 0 exists");
        }
        session.refusedModes.selectDefaultDatabase();
        writer.writeStatus("OK");
      }
      case DISCARD -> {
        if (!session.refusedModes.endTransaction()) {
          throw new CommandException("DISCARD without MULTI");
        }
        writer.writeStatus("OK");
      }
      case RESET -> resetSession(session);
      case QUIT -> {
        writer.writeStatus("OK");
        session.connection.getAbandonmentDetector().observeQuit();
        session.connection.closeAfterReplies();
      }
      default -> throw new IllegalArgumentException(type + " is not a connection command");
    }
  }

  private void resetSession(ClientSession session) {
    var _ = session.refusedModes.endTransaction();
    session.refusedModes.selectDefaultDatabase();
    session.name = null;
    session.connection.setResp3(false);
    if (credentials.getCredentials().clientPasswords() != null) {
      session.setUser(User.UNAUTHENTICATED, null);
      session.connection.getAuthentication().clearUser();
    }
    session.readOnly = false;
    writer.writeStatus("RESET");
  }

  private void executeAuth(ClientSession session) {
    int count = arguments.getCount();
    if (count > 3) {
      throw CommandType.AUTH.createArityError();
    }
    if (authenticateSession(
        session, count == 3 ? arguments.getText(1) : User.DEFAULT_NAME, count - 1)) {
      writer.writeStatus("OK");
    }
  }

  /** Writes the error reply if it returns false. */
  private boolean authenticateSession(ClientSession session, String userName, int passwordIndex) {
    Login login;
    if (userName.equals(Login.NodeLogin.USER_NAME)
        && session.connection.getAuthentication().getLogin() instanceof Login.NodeLogin nodeLogin) {
      login = new Login.NodeLogin(nodeLogin.certificateBody(), arguments.getText(passwordIndex));
    } else if (credentials.getCredentials().clientPasswords() == null) {
      throw new CommandException("AUTH was sent, but this node has no password");
    } else {
      login = new Login.PasswordLogin(userName, arguments.copyBytes(passwordIndex));
    }
    User user = login.findUser(credentials.getCredentials());
    if (user == null) {
      writer.writeError("WRONGPASS invalid username-password pair");
      return false;
    }
    session.setUser(user, login);
    return true;
  }

  private void executeHello(ClientSession session) {
    String version = arguments.getCount() > 1 ? arguments.getText(1) : writer.isResp3() ? "3" : "2";
    if (!version.equals("2") && !version.equals("3")) {
      writer.writeError("NOPROTO protocol is " + arguments.quoteText(1) + "; it must be 2 or 3");
      return;
    }
    // A refused HELLO changes nothing, so every option is parsed before any is applied.
    String name = session.name;
    int userIndex = 0;
    int index = 2;
    while (index < arguments.getCount()) {
      if (arguments.matchesName(index, "AUTH") && index + 2 < arguments.getCount()) {
        userIndex = index + 1;
        index += 3;
      } else if (arguments.matchesName(index, "SETNAME") && index + 1 < arguments.getCount()) {
        name = parseName(index + 1);
        index += 2;
      } else {
        throw new CommandException("syntax error in HELLO option " + arguments.quoteText(index));
      }
    }
    if (userIndex > 0
        && !authenticateSession(session, arguments.getText(userIndex), userIndex + 1)) {
      return;
    }
    if (!session.connection.getAuthentication().isComplete()) {
      throw new CommandException(
          ErrorCode.NOAUTH, "HELLO needs a previous AUTH, or the option AUTH USER PASSWORD");
    }
    session.name = name;
    session.connection.setResp3(version.equals("3"));
    writer.writeMapHeader(7);
    List.of("server", "currant", "version", REDIS_VERSION, "proto").forEach(writer::writeBulk);
    writer.writeInteger(Integer.parseInt(version));
    writer.writeBulk("id");
    writer.writeInteger(session.id);
    List.of("mode", "cluster", "role", "master", "modules").forEach(writer::writeBulk);
    writer.writeArrayHeader(0);
  }

  private void executeClient(ClientSession session) {
    switch (arguments.getText(1).toUpperCase(Locale.ROOT) + "/" + arguments.getCount()) {
      case "ID/2" -> writer.writeInteger(session.id);
      case "INFO/2" -> writer.writeVerbatim(session.activity.formatLine(session));
      case "SETINFO/4" -> {
        if (arguments.matchesName(2, "LIB-NAME")) {
          session.activity.libraryName = PrintableText.formatBytes(arguments.copyBytes(3));
        } else if (arguments.matchesName(2, "LIB-VER")) {
          session.activity.libraryVersion = PrintableText.formatBytes(arguments.copyBytes(3));
        }
        writer.writeStatus("OK");
      }
      case "REPLY/3" -> {
        if (!arguments.matchesName(2, "ON")) {
          throw new CommandException(
              "CLIENT REPLY "
                  + arguments.quoteText(2)
                  + " is not supported: a write may fail, and only its reply shows that");
        }
        writer.writeStatus("OK");
      }
      case "SETNAME/3" -> {
        session.name = parseName(2);
        writer.writeStatus("OK");
      }
      case "GETNAME/2" -> {
        if (session.name == null) {
          writer.writeNull();
        } else {
          writer.writeBulk(session.name);
        }
      }
      default ->
          throw UnsupportedCommands.createSubcommandError(
              arguments, "ID, INFO, LIST, SETNAME, GETNAME and SETINFO");
    }
  }

  private @Nullable String parseName(int index) {
    if (arguments.getLength(index) > MAX_NAME_BYTES) {
      throw new CommandException("client name exceeds the limit of " + MAX_NAME_BYTES + " bytes");
    }
    return arguments.getLength(index) == 0 ? null : arguments.getText(index);
  }
}
