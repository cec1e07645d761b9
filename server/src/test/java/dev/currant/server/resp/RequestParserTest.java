package dev.currant.server.resp;

import static dev.currant.server.TestClient.encodeCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RequestParserTest {
  private static final String ALPHABET = "*$\r\n\r\n0123 -\"'\\xab\0\u00ff";

  private int maxBufferedBytes;

  @Test
  void anySplitOfValidCommandsGivesTheSameCommands() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      List<List<String>> commands = createCommands(random);
      assertThat(parseInput(encodeCommands(commands), random, 1 + random.nextInt(200)))
          .as("seed %d", seed)
          .isEqualTo(commands);
    }
  }

  @Test
  void corruptedInputGivesTheSameResultForAnySplit() {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      StringBuilder input = new StringBuilder(encodeCommands(createCommands(random)));
      for (int edit = random.nextInt(4); edit >= 0; edit--) {
        int index = random.nextInt(input.length() + 1);
        input.replace(index, index + random.nextInt(3), createText(random, 3));
      }
      assertThat(parseInput(input.toString(), random, 1 + random.nextInt(60)))
          .as("seed %d", seed)
          .isEqualTo(parseInput(input.toString(), random, Integer.MAX_VALUE));
    }
  }

  @Test
  void oversizedValueIsSkippedWithoutBuffering() {
    String input =
        encodeCommand("SET", "k", "*".repeat(3 * Limits.MAX_VALUE_BYTES), "more") + "PING\r\n";
    List<List<String>> commands = parseInput(input, new Random(1), 4096);
    assertThat(commands).hasSize(2).endsWith(List.of("PING"));
    assertThat(commands.getFirst().toString()).startsWith("[SET, k, -argument 2 has 3145728 bytes");
    assertThat(maxBufferedBytes).isLessThan(100);
  }

  @Test
  void excessiveArgumentCountAndCommandSizeAreRejected() {
    List<String> many = Collections.nCopies(RequestParser.MAX_ARGUMENT_COUNT + 1, "k");
    List<String> large = Collections.nCopies(17, "v".repeat(Limits.MAX_VALUE_BYTES));
    String input = encodeCommands(List.of(many, large, List.of("PING")));
    assertThat(parseInput(input, new Random(1), 65_536).stream().map(List::getLast))
        .containsExactly(
            "-too many arguments; the limit is 10000 keys",
            "-command exceeds the limit of 16777216 bytes",
            "PING");
  }

  @Test
  void inlineCommandsHaveQuotesAndEscapes() {
    String input =
        "\r\n set  \"a \\x41\\n\\\"\" 'b\\'\\n' c\"d \"\"\r\nPOST / HTTP/1.1\r\nPING\r\n";
    assertThat(parseInput(input, new Random(1), 5))
        .containsExactly(
            List.of("set", "a A\n\"", "b'\\n", "c\"d", ""),
            List.of("-Protocol error: this port does not serve HTTP"));
  }

  /** Feeds {@code input} in chunks and executes random prefixes of the batches. */
  private List<List<String>> parseInput(String input, Random random, int maxChunkBytes) {
    byte[] bytes = input.getBytes(ISO_8859_1);
    RequestParser parser = new RequestParser();
    ParsedCommands batch = new ParsedCommands();
    List<List<String>> commands = new ArrayList<>();
    int position = 0;
    for (int end = 0; end < bytes.length; ) {
      end = (int) Math.min(bytes.length, end + 1L + random.nextInt(maxChunkBytes));
      while (true) {
        int parsedEnd = parser.parseCommands(bytes, position, end, batch);
        int commandCount = batch.getCommandCount();
        if (commandCount == 0 && parsedEnd == position) {
          break;
        }
        int executedCount = commandCount == 0 ? 0 : 1 + random.nextInt(commandCount);
        for (int index = 0; index < executedCount; index++) {
          commands.add(describeCommand(batch, index));
        }
        position =
            executedCount == commandCount ? parsedEnd : batch.getEndPosition(executedCount - 1);
      }
      maxBufferedBytes = Math.max(maxBufferedBytes, end - position);
    }
    return commands;
  }

  private static List<String> describeCommand(ParsedCommands batch, int commandIndex) {
    Arguments arguments = new Arguments(batch);
    batch.selectCommand(commandIndex, arguments);
    List<String> words = new ArrayList<>();
    for (int index = 0; index < arguments.getCount(); index++) {
      words.add(new String(arguments.copyBytes(index), ISO_8859_1));
    }
    if (batch.getRejection() != null) {
      words.add("-" + batch.getRejection().getDetail());
    }
    return words;
  }

  private static List<List<String>> createCommands(Random random) {
    List<List<String>> commands = new ArrayList<>();
    for (int count = random.nextInt(50); count >= 0; count--) {
      String[] arguments = new String[1 + random.nextInt(4)];
      Arrays.setAll(arguments, _ -> createText(random, 14));
      commands.add(List.of(arguments));
    }
    return commands;
  }

  private static String createText(Random random, int lengthBound) {
    StringBuilder text = new StringBuilder();
    for (int length = random.nextInt(lengthBound); length > 0; length--) {
      text.append(ALPHABET.charAt(random.nextInt(ALPHABET.length())));
    }
    return text.toString();
  }

  private static String encodeCommands(List<List<String>> commands) {
    StringBuilder text = new StringBuilder();
    commands.forEach(command -> text.append(encodeCommand(command.toArray(String[]::new))));
    return text.toString();
  }
}
