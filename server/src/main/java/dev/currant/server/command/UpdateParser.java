package dev.currant.server.command;

import dev.currant.core.spi.Clock;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.Update;
import dev.currant.core.update.Update.Condition;
import dev.currant.core.update.Update.Expire;
import dev.currant.core.update.UpdateEvaluator;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.KeyAttributes;
import dev.currant.server.request.UpdateFormat;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Parses Valkey's update commands, with Valkey's error texts. Owned by one I/O thread. */
final class UpdateParser {
  private final Arguments arguments;
  private final Clock clock;

  UpdateParser(Arguments arguments, Clock clock) {
    this.arguments = arguments;
    this.clock = clock;
  }

  /** Parses the operands that follow the key, from {@code index} to before {@code endIndex}. */
  Update parseUpdate(CommandType type, int index, int endIndex) {
    return switch (type) {
      case SET -> parseSet(index, endIndex);
      case SETNX -> createReplace(arguments.copyBytes(index), Condition.ABSENT, false);
      case GETSET -> createReplace(arguments.copyBytes(index), Condition.ALWAYS, true);
      case GETDEL -> createReplace(null, Condition.PRESENT, true);
      case DELIFEQ ->
          new Update.Replace(null, Condition.EQUAL, arguments.copyBytes(index), false, Expiry.NONE);
      case SETEX, PSETEX -> {
        ExpiryOption option = type == CommandType.SETEX ? ExpiryOption.EX : ExpiryOption.PX;
        Expiry expiry = parsePositiveExpiry(type, option, index);
        yield new Update.Replace(
            arguments.copyBytes(index + 1), Condition.ALWAYS, null, false, expiry);
      }
      case INCR -> new Update.Increment(null, 1);
      case DECR -> new Update.Increment(null, -1);
      case INCRBY -> new Update.Increment(null, parseSignedInteger(index));
      case DECRBY -> new Update.Increment(null, parseDecrement(index));
      case HINCRBY ->
          new Update.Increment(arguments.copyBytes(index), parseSignedInteger(index + 1));
      case GETEX -> new Expire(new StringOptions(type, index, endIndex).parseExpiry(), 0, true);
      case PERSIST -> new Expire(Expiry.NONE, 0, false);
      case EXPIRE -> parseExpire(type, ExpiryOption.EX, index, endIndex);
      case PEXPIRE -> parseExpire(type, ExpiryOption.PX, index, endIndex);
      case EXPIREAT -> parseExpire(type, ExpiryOption.EXAT, index, endIndex);
      case PEXPIREAT -> parseExpire(type, ExpiryOption.PXAT, index, endIndex);
      case HSET, HMSET, HSETNX -> {
        if ((endIndex - index) % 2 != 0) {
          throw type.createArityError();
        }
        yield new Update.SetFields(
            arguments.copyRange(index, endIndex), type == CommandType.HSETNX);
      }
      case HDEL -> new Update.DeleteFields(arguments.copyRange(index, endIndex));
      case CSTORE -> parseStore(index);
      default -> throw new CommandException(type + " is not one of Valkey's update commands");
    };
  }

  static UpdateFormat selectFormat(CommandType type, Update update) {
    if (update.returnsValue()) {
      return UpdateFormat.VALUE;
    }
    return switch (type) {
      case SET, SETEX, PSETEX, HMSET -> UpdateFormat.STATUS;
      case CSET, CDEL -> UpdateFormat.NONE;
      default -> UpdateFormat.NUMBER;
    };
  }

  long parseSignedInteger(int index) {
    return UpdateEvaluator.parseInteger(arguments.copyBytes(index))
        .orElseThrow(() -> new CommandException(UpdateReply.Status.NOT_INTEGER.formatError(0)));
  }

  Expiry parsePositiveExpiry(CommandType type, ExpiryOption option, int index) {
    long amount = parseSignedInteger(index);
    if (amount <= 0) {
      throw ExpiryOption.createRangeError(type);
    }
    return option.createExpiry(amount, getWallMillis(), type);
  }

  private long getWallMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getWallNanos());
  }

  private static Update createReplace(
      byte @Nullable [] value, Condition condition, boolean returnsValue) {
    return new Update.Replace(value, condition, null, returnsValue, Expiry.NONE);
  }

  private Update parseSet(int valueIndex, int endIndex) {
    StringOptions options = new StringOptions(CommandType.SET, valueIndex + 1, endIndex);
    return new Update.Replace(
        arguments.copyBytes(valueIndex),
        options.condition,
        options.expectedValue,
        options.returnsValue,
        options.parseExpiry());
  }

  private Update parseStore(int valueIndex) {
    long maxVersion = arguments.parseInteger(valueIndex + 2, "max_version", 0, Long.MAX_VALUE);
    try {
      KeyAttributes attributes =
          KeyAttributes.parseText(
              new String(arguments.copyBytes(valueIndex + 1), StandardCharsets.US_ASCII));
      return new Update.Store(arguments.copyBytes(valueIndex), attributes, maxVersion);
    } catch (IllegalArgumentException exception) {
      throw new CommandException("CSTORE: " + exception.getMessage());
    }
  }

  private long parseDecrement(int index) {
    long decrement = parseSignedInteger(index);
    if (decrement == Long.MIN_VALUE) {
      throw new CommandException("decrement would overflow");
    }
    return -decrement;
  }

  private Update parseExpire(CommandType type, ExpiryOption option, int amountIndex, int endIndex) {
    int mask = 0;
    for (int index = amountIndex + 1; index < endIndex; index++) {
      mask |=
          switch (arguments.getText(index).toUpperCase(Locale.ROOT)) {
            case "NX" -> Expire.IF_NO_DEADLINE;
            case "XX" -> Expire.IF_DEADLINE;
            case "GT" -> Expire.IF_LATER;
            case "LT" -> Expire.IF_EARLIER;
            default ->
                throw new CommandException("Unsupported option " + arguments.abbreviateText(index));
          };
    }

    if ((mask & Expire.IF_NO_DEADLINE) != 0 && mask != Expire.IF_NO_DEADLINE) {
      throw new CommandException("NX and XX, GT or LT options at the same time are not compatible");
    } else if ((mask & Expire.IF_LATER) != 0 && (mask & Expire.IF_EARLIER) != 0) {
      throw new CommandException("GT and LT options at the same time are not compatible");
    }
    return new Expire(
        option.createExpiry(parseSignedInteger(amountIndex), getWallMillis(), type), mask, false);
  }

  /** The options of {@code SET} or {@code GETEX}. All but {@code IFEQ} may be repeated. */
  private final class StringOptions {
    private final CommandType type;
    private Condition condition = Condition.ALWAYS;
    private byte @Nullable [] expectedValue;
    private boolean returnsValue;

    /** Whether {@code SET} has {@code KEEPTTL}, or {@code GETEX} has {@code PERSIST}. */
    private boolean invertsDefaultExpiry;

    private @Nullable ExpiryOption expiryOption;
    private int amountIndex;

    StringOptions(CommandType type, int firstIndex, int endIndex) {
      this.type = type;
      boolean isSet = type == CommandType.SET;
      for (int index = firstIndex; index < endIndex; index++) {
        ExpiryOption option = ExpiryOption.NAMES.findConstant(arguments, index);
        if (option != null) {
          requireSyntax(++index < endIndex && (expiryOption == null || expiryOption == option));
          expiryOption = option;
          amountIndex = index;
        } else if (arguments.matchesName(index, isSet ? "KEEPTTL" : "PERSIST")) {
          invertsDefaultExpiry = true;
        } else if (isSet && arguments.matchesName(index, "GET")) {
          returnsValue = true;
        } else if (isSet && arguments.matchesName(index, "IFEQ")) {
          requireSyntax(++index < endIndex && condition == Condition.ALWAYS);
          condition = Condition.EQUAL;
          expectedValue = arguments.copyBytes(index);
        } else {
          boolean isAbsent = arguments.matchesName(index, "NX");
          Condition next = isAbsent ? Condition.ABSENT : Condition.PRESENT;
          requireSyntax(isSet && (isAbsent || arguments.matchesName(index, "XX")));
          requireSyntax(condition == Condition.ALWAYS || condition == next);
          condition = next;
        }
      }
      requireSyntax(expiryOption == null || !invertsDefaultExpiry);
    }

    Expiry parseExpiry() {
      if (expiryOption != null) {
        return parsePositiveExpiry(type, expiryOption, amountIndex);
      }
      return (type == CommandType.SET) == invertsDefaultExpiry ? Expiry.KEEP : Expiry.NONE;
    }

    private static void requireSyntax(boolean isValid) {
      if (!isValid) {
        throw new CommandException("syntax error");
      }
    }
  }
}
