package dev.currant.comparison.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.comparison.workload.Dataset;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * One connection's pipeline of commands: encodes them, and checks their replies as the bytes
 * arrive. It does no I/O. Owned by one thread.
 */
final class CommandPipeline {
  /** Value, version, confidence and path. */
  private static final int STRINGS_PER_TAGGED_ITEM = 4;

  private static final int MAX_OVERHEAD_BYTES_PER_KEY = 256;

  private final Dataset dataset;
  private final RespWorkload workload;
  private final RespCommand command;
  private final int keysPerCommand;
  private final int[] keyIndexes;
  private final byte[] commandName;
  private final ByteBuffer output;
  private byte[] token = new byte[0];
  private int commandCount;
  private int replyCount;

  /** The command that the reply in progress answers. */
  private int commandIndex;

  /** The strings of that reply so far, not counting its tag. */
  private int stringCount;

  private boolean tagRead;
  private int missingElementCount = 1;
  private int itemCount;
  private String lastError = "";

  CommandPipeline(Dataset dataset, RespWorkload workload) {
    this.dataset = dataset;
    this.workload = workload;
    this.command = workload.command();
    this.keysPerCommand = workload.getKeysPerCommand();
    this.keyIndexes = new int[keysPerCommand * workload.pipelineDepth()];
    this.commandName = command.name().getBytes(US_ASCII);
    int valueBytes = command == RespCommand.SET ? dataset.getMaxValueBytes() : 0;
    int optionBytes = workload.options().stream().mapToInt(option -> option.length() + 16).sum();
    this.output =
        ByteBuffer.allocate(
            keyIndexes.length * (MAX_OVERHEAD_BYTES_PER_KEY + valueBytes + optionBytes));
  }

  /**
   * Encodes the next commands. It ends early at a key index of -1, and repeats keys to fill a page.
   */
  ByteBuffer encodeCommands(IntSupplier keys) {
    output.clear();
    replyCount = 0;
    itemCount = 0;
    for (commandCount = 0; commandCount < workload.pipelineDepth(); commandCount++) {
      int firstKeyIndex = keys.getAsInt();
      if (firstKeyIndex < 0) {
        break;
      }
      int start = commandCount * keysPerCommand;
      keyIndexes[start] = firstKeyIndex;
      for (int index = start + 1; index < start + keysPerCommand; index++) {
        int keyIndex = keys.getAsInt();
        keyIndexes[index] = keyIndex < 0 ? firstKeyIndex : keyIndex;
      }
      encodeCommand(start);
    }
    return output.flip();
  }

  boolean isComplete() {
    return replyCount == commandCount;
  }

  /** Returns the items of this batch that were checked or stored. */
  int getItemCount() {
    return itemCount;
  }

  int getFailedItemCount() {
    return commandCount * keysPerCommand - itemCount;
  }

  String getLastError() {
    return lastError;
  }

  /** Checks the complete elements in {@code input} up to {@code end}; returns their length. */
  int checkReplies(byte[] input, int end) {
    int position = 0;
    while (true) {
      int lineEnd = position;
      int number = 0;
      while (++lineEnd < end && input[lineEnd] != '\r') {
        number = number * 10 + input[lineEnd] - '0';
      }
      int next = lineEnd + 2;
      if (next > end) {
        return position;
      }
      switch (input[position]) {
        case '*' -> missingElementCount += number;
        case '$' -> {
          if (input[position + 1] == '-') {
            dataset.checkValue(getCurrentKeyIndex(), null);
          } else if (next + number + 2 > end) {
            return position;
          } else {
            handleString(input, next, next + number);
            next += number + 2;
          }
        }
        case '+' -> handleString(input, position + 1, lineEnd);
        case '-' -> {
          lastError = new String(input, position + 1, lineEnd - position - 1, US_ASCII);
          stringCount += STRINGS_PER_TAGGED_ITEM;
        }
        default -> throw new IllegalStateException("unexpected RESP type byte " + input[position]);
      }
      position = next;
      if (--missingElementCount == 0) {
        missingElementCount = 1;
        stringCount = 0;
        tagRead = false;
        commandIndex = ++replyCount % commandCount;
      }
    }
  }

  private void handleString(byte[] input, int start, int end) {
    if (command.isTagged() && !tagRead) {
      tagRead = true;
      commandIndex = 0;
      for (int index = start; index < end; index++) {
        commandIndex = commandIndex * 10 + input[index] - '0';
      }
      return;
    }
    if (command == RespCommand.SET) {
      itemCount++;
    } else if (command.isTagged() && stringCount == keysPerCommand * STRINGS_PER_TAGGED_ITEM) {
      token = Arrays.copyOfRange(input, start, end);
    } else if (!command.isTagged() || stringCount % STRINGS_PER_TAGGED_ITEM == 0) {
      dataset.checkValue(getCurrentKeyIndex(), input, start, end);
      itemCount++;
    }
    stringCount++;
  }

  private int getCurrentKeyIndex() {
    int itemIndex = command.isTagged() ? stringCount / STRINGS_PER_TAGGED_ITEM : stringCount;
    return keyIndexes[commandIndex * keysPerCommand + itemIndex];
  }

  private void encodeCommand(int start) {
    int argumentCount = 1 + keysPerCommand;
    if (command.isTagged()) {
      argumentCount += 2 + (token.length > 0 ? 2 : 0) + workload.options().size();
    }
    boolean hasExtraOperand = command == RespCommand.CMGET || command == RespCommand.SET;
    writeHeader('*', argumentCount + (hasExtraOperand ? 1 : 0));
    if (command.isTagged()) {
      writeArgument("TAG");
      writeArgument(Integer.toString(commandCount));
    }
    writeArgument(commandName);
    if (command == RespCommand.CMGET) {
      writeArgument(Integer.toString(keysPerCommand));
    }
    for (int index = start; index < start + keysPerCommand; index++) {
      writeArgument(Dataset.createKey(keyIndexes[index]));
    }
    if (command == RespCommand.SET) {
      writeArgument(dataset.createValue(keyIndexes[start]));
    } else if (command.isTagged()) {
      workload.options().forEach(this::writeArgument);
      if (token.length > 0) {
        writeArgument("SESSION");
        writeArgument(token);
      }
    }
  }

  private void writeArgument(String argument) {
    writeArgument(argument.getBytes(US_ASCII));
  }

  private void writeArgument(byte[] argument) {
    writeHeader('$', argument.length);
    output.put(argument).put((byte) '\r').put((byte) '\n');
  }

  private void writeHeader(char type, int number) {
    output.put((byte) type);
    writeDigits(number);
    output.put((byte) '\r').put((byte) '\n');
  }

  private void writeDigits(int number) {
    if (number >= 10) {
      writeDigits(number / 10);
    }
    output.put((byte) ('0' + number % 10));
  }
}
