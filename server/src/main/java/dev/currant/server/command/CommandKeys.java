package dev.currant.server.command;

import dev.currant.server.resp.Arguments;
import java.util.AbstractList;

/** A view of the keys of an accepted command. Each access copies a key. */
final class CommandKeys extends AbstractList<byte[]> {
  private final CommandType type;
  private final Arguments arguments;

  CommandKeys(CommandType type, Arguments arguments) {
    this.type = type;
    this.arguments = arguments;
  }

  @Override
  public byte[] get(int index) {
    return arguments.copyBytes(getArgumentIndex(type, index));
  }

  @Override
  public int size() {
    return countKeys(type, arguments);
  }

  static int getArgumentIndex(CommandType type, int keyIndex) {
    return type.firstKeyIndex + keyIndex * getKeyStep(type);
  }

  /** Throws {@link CommandException} if the command's count of keys is invalid. */
  static int countKeys(CommandType type, Arguments arguments) {
    if (type == CommandType.CMGET || type == CommandType.CMSET || type == CommandType.CMDEL) {
      return KeyLimits.parseKeyCount(arguments, getKeyStep(type));
    } else if (type.firstKeyIndex == 0 || type.firstKeyIndex >= arguments.getCount()) {
      return 0;
    }
    return type.lastKeyIndex < 0 ? (arguments.getCount() - type.firstKeyIndex) / type.keyStep : 1;
  }

  private static int getKeyStep(CommandType type) {
    return type == CommandType.CMSET ? 2 : type.keyStep;
  }
}
