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
    return arguments.copyBytes(
        type.firstKeyIndex + index * (type == CommandType.CMSET ? 2 : type.keyStep));
  }

  @Override
  public int size() {
    if (type == CommandType.CMGET || type == CommandType.CMSET) {
      return Integer.parseInt(arguments.getText(1));
    }
    return type.lastKeyIndex < 0
        ? (arguments.getCount() - type.firstKeyIndex) / type.keyStep
        : Math.min(1, type.firstKeyIndex);
  }
}
