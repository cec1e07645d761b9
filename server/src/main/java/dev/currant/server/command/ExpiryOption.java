package dev.currant.server.command;

import dev.currant.core.update.Expiry;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.NameTable;

/** The four ways to give a deadline. */
enum ExpiryOption {
  EX(Expiry.Kind.RELATIVE, 1000),
  PX(Expiry.Kind.RELATIVE, 1),
  EXAT(Expiry.Kind.ABSOLUTE, 1000),
  PXAT(Expiry.Kind.ABSOLUTE, 1);

  static final NameTable<ExpiryOption> NAMES = new NameTable<>(values());

  private final Expiry.Kind kind;
  private final long millisPerUnit;

  ExpiryOption(Expiry.Kind kind, long millisPerUnit) {
    this.kind = kind;
    this.millisPerUnit = millisPerUnit;
  }

  /** Throws if the deadline that {@code amount} gives at {@code nowMillis} overflows. */
  Expiry createExpiry(long amount, long nowMillis, CommandType type) {
    try {
      long millis = Math.multiplyExact(amount, millisPerUnit);
      var _ = Math.addExact(millis, kind == Expiry.Kind.RELATIVE ? nowMillis : 0);
      return new Expiry(kind, millis);
    } catch (ArithmeticException _) {
      throw createRangeError(type);
    }
  }

  static CommandException createRangeError(CommandType type) {
    return new CommandException("invalid expire time in '" + type.getWireName() + "' command");
  }
}
