package dev.currant.server.command;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.security.KeyPermissions;
import dev.currant.server.security.Login;
import dev.currant.server.security.Role;
import dev.currant.server.security.User;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a user may run a command. The node that a client is connected to decides, and
 * forwards with its own rights. Replies that list keys are filtered where they are encoded. See
 * journal/named-users.md.
 */
final class Permissions {
  private Permissions() {}

  /** A null {@code type} is an unknown command. */
  static void requireRole(User user, @Nullable CommandType type) {
    requireRole(user, type == null ? Role.READ_ONLY : type.requiredRole);
  }

  static void requireRole(User user, Role requiredRole) {
    if (!user.role().includesRole(requiredRole)) {
      throw createRoleError(user.role(), requiredRole);
    }
  }

  /**
   * Refuses a command that only nodes send if {@code login} is a client's. A node without passwords
   * cannot tell the two apart.
   */
  static void requireNodeLogin(CommandType type, @Nullable Login login) {
    if (login instanceof Login.PasswordLogin) {
      throw new CommandException(
          ErrorCode.NOPERM, "only another node of the cluster may send " + type);
    }
  }

  /** Throws unless {@code user} may access all keys of a command whose arity is valid. */
  static void requireKeys(User user, CommandType type, Arguments arguments) {
    KeyPermissions keys = user.keys();
    if (keys == null) {
      return;
    }
    if (type == CommandType.DIGEST && !user.canReadAllKeys()) {
      throw new CommandException(
          ErrorCode.NOPERM,
          "DIGEST reads all keys, which user '%s' may not".formatted(user.name()));
    }
    boolean isWrite = type.access == CommandType.Access.WRITE;
    byte[] buffer = arguments.getBuffer();
    int keyCount = CommandKeys.countKeys(type, arguments);
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      int argumentIndex = CommandKeys.getArgumentIndex(type, keyIndex);
      int startIndex = arguments.getOffset(argumentIndex);
      int endIndex = startIndex + KeyLimits.getKeyLength(arguments, argumentIndex);
      if (!(isWrite
          ? keys.canWriteKey(buffer, startIndex, endIndex)
          : keys.canReadKey(buffer, startIndex, endIndex))) {
        throw new CommandException(
            ErrorCode.NOPERM,
            "user '%s' may not %s the key %s"
                .formatted(
                    user.name(), isWrite ? "write" : "read", arguments.quoteText(argumentIndex)));
      }
    }
  }

  private static CommandException createRoleError(Role role, Role requiredRole) {
    return role == Role.UNAUTHENTICATED
        ? new CommandException(ErrorCode.NOAUTH, "Authentication required.")
        : new CommandException(
            ErrorCode.NOPERM,
            "the command needs the role %s; this connection's password has the role %s"
                .formatted(requiredRole.getDisplayName(), role.getDisplayName()));
  }
}
