package dev.currant.server.command;

import dev.currant.core.update.Expiry;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.Update;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.NameTable;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the options that only {@code CSET}, {@code CDEL} and {@code CINCRBY} have. One I/O thread
 * reuses an instance.
 */
final class WriteOperands implements OptionParser.CommandOptions {
  private enum Option {
    IFVERSION,
    SEQUENCE,
    EX,
    PX,
    EXAT,
    PXAT,
    FIELD,
    MIN,
    MAX
  }

  private static final NameTable<Option> OPTION_NAMES = new NameTable<>(Option.values());
  private static final Pattern VERSION = Pattern.compile("[0-7][0-9a-fA-F]{15}");

  private final Arguments arguments;
  private final UpdateParser updateParser;
  private final OptionParser optionParser;
  private final Set<Option> givenOptions = EnumSet.noneOf(Option.class);
  private CommandType type = CommandType.CSET;
  private Expiry expiry = Expiry.NONE;
  private long expectedVersion;
  private long sequence;
  private byte @Nullable [] field;
  private long minimum;
  private long maximum;

  WriteOperands(Arguments arguments, UpdateParser updateParser, OptionParser optionParser) {
    this.arguments = arguments;
    this.updateParser = updateParser;
    this.optionParser = optionParser;
  }

  /** Parses all that follows the key, including the common options. */
  Update parseUpdate(ClientSession session, CommandType commandType) {
    type = commandType;
    givenOptions.clear();
    expiry = Expiry.NONE;
    expectedVersion = Update.Replace.ANY_VERSION;
    sequence = KeyState.NO_SEQUENCE;
    field = null;
    minimum = Long.MIN_VALUE;
    maximum = Long.MAX_VALUE;
    optionParser.parseWriteOptions(session, type == CommandType.CDEL ? 2 : 3, this);

    if (minimum > maximum) {
      throw new CommandException("MIN %d is above MAX %d".formatted(minimum, maximum));
    } else if (type == CommandType.CINCRBY) {
      return new Update.Increment(field, updateParser.parseSignedInteger(2), minimum, maximum);
    }
    byte[] value = type == CommandType.CSET ? arguments.copyBytes(2) : null;
    return new Update.Replace(
        value, Update.Condition.ALWAYS, null, false, expiry, expectedVersion, sequence);
  }

  @Override
  public boolean tryParseOption(int index) {
    Option option = OPTION_NAMES.findConstant(arguments, index);
    if (option == null || !isAccepted(option)) {
      return false;
    }
    optionParser.requireValue(index);
    if (!givenOptions.add(option)) {
      throw new CommandException("option " + option + " is given twice");
    }

    int valueIndex = index + 1;
    switch (option) {
      case IFVERSION -> expectedVersion = parseVersion(valueIndex);
      case SEQUENCE -> sequence = arguments.parseInteger(valueIndex, "SEQUENCE", 0, Long.MAX_VALUE);
      case EX, PX, EXAT, PXAT -> {
        if (expiry.setsDeadline()) {
          throw new CommandException("only one of EX, PX, EXAT and PXAT may be given");
        }
        expiry =
            updateParser.parsePositiveExpiry(type, ExpiryOption.valueOf(option.name()), valueIndex);
      }
      case FIELD -> field = arguments.copyBytes(valueIndex);
      case MIN -> minimum = updateParser.parseSignedInteger(valueIndex);
      case MAX -> maximum = updateParser.parseSignedInteger(valueIndex);
    }
    return true;
  }

  @Override
  public String listOptionNames() {
    return Arrays.stream(Option.values())
        .filter(this::isAccepted)
        .map(option -> option + ", ")
        .collect(Collectors.joining());
  }

  private boolean isAccepted(Option option) {
    return switch (option) {
      case IFVERSION, SEQUENCE -> type != CommandType.CINCRBY;
      case EX, PX, EXAT, PXAT -> type == CommandType.CSET;
      case FIELD, MIN, MAX -> type == CommandType.CINCRBY;
    };
  }

  private long parseVersion(int index) {
    String text = arguments.getText(index);
    if (!VERSION.matcher(text).matches()) {
      throw new CommandException(
          "IFVERSION is " + arguments.quoteText(index) + "; it must be a version of 16 hex digits");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}
