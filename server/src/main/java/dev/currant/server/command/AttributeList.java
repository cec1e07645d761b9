package dev.currant.server.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.protocol.KeyAttributes;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import java.util.ArrayList;
import java.util.List;

/** The operand of {@code ATTRIBUTES}: each row's {@link KeyAttributes}, separated by commas. */
final class AttributeList {
  private AttributeList() {}

  /** Returns whether the argument at {@code index}, which follows the last value, is the option. */
  static boolean isPresent(Arguments arguments, int index) {
    return index + 1 < arguments.getCount() && arguments.matchesName(index, "ATTRIBUTES");
  }

  /** Validates the list against the keys and values from {@code firstIndex} to the option. */
  static List<KeyAttributes> parseList(Arguments arguments, int firstIndex, int optionIndex) {
    int rowCount = (optionIndex - firstIndex) / 2;
    String[] texts =
        new String(arguments.copyBytes(optionIndex + 1), US_ASCII).split(",", rowCount + 1);
    if (texts.length != rowCount) {
      throw new CommandException(
          "ATTRIBUTES must have one item for each of the " + rowCount + " keys");
    }
    List<KeyAttributes> attributeList = new ArrayList<>(rowCount);
    try {
      for (String text : texts) {
        KeyAttributes attributes = KeyAttributes.parseText(text);
        int valueIndex = firstIndex + 2 * attributeList.size() + 1;
        if (attributes.type() != KeyAttributes.Type.STRING) {
          attributes.checkValue(arguments.copyBytes(valueIndex));
        }
        attributeList.add(attributes);
      }
    } catch (IllegalArgumentException exception) {
      throw new CommandException(
          "ATTRIBUTES of key " + (attributeList.size() + 1) + ": " + exception.getMessage());
    }
    return attributeList;
  }
}
