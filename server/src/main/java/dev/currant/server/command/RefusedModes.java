package dev.currant.server.command;

import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * The connection modes that a client requested and did not get. It may have pipelined commands that
 * are meant for such a mode, so they are refused until it leaves the mode. Owned by one I/O thread.
 */
final class RefusedModes {
  private boolean inTransaction;
  private boolean inOtherDatabase;

  /** Notes a command that was refused for any reason; a null {@code type} is an unsupported one. */
  void observeRefusal(@Nullable CommandType type, Arguments arguments) {
    if (type == null) {
      inTransaction =
          arguments.matchesName(0, "MULTI") || (inTransaction && !arguments.matchesName(0, "EXEC"));
    } else if (type == CommandType.DISCARD && arguments.getCount() == 1) {
      inTransaction = false;
    } else if (type == CommandType.SELECT && !inTransaction && arguments.getCount() == 2) {
      inOtherDatabase |= !arguments.matchesName(1, "0");
    }
  }

  /** Throws if the command is meant for a refused mode. */
  void checkCommand(CommandType type) {
    if (inTransaction
        && type != CommandType.DISCARD
        && type != CommandType.RESET
        && type != CommandType.QUIT) {
      throw new CommandException(
          "not executed, because MULTI was refused; send DISCARD to use this connection again");
    }
    if (inOtherDatabase && type.access != CommandType.Access.NONE) {
      throw new CommandException(
          "not executed, because SELECT was refused; send SELECT 0 to use this connection again");
    }
  }

  /** Returns false if no {@code MULTI} preceded. */
  boolean endTransaction() {
    boolean wasInTransaction = inTransaction;
    inTransaction = false;
    return wasInTransaction;
  }

  void selectDefaultDatabase() {
    inOtherDatabase = false;
  }
}
