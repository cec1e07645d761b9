package dev.currant.comparison.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.WrongValueException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CommandPipelineTest {
  private final Dataset dataset = new Dataset(10, 20, 20);

  @Test
  void taggedRepliesAreCheckedInAnyOrderAndAnyPieces() {
    String second = "*2\r\n$1\r\n1\r\n*2\r\n*2\r\n-DEADLINE\r\n" + encodeItem(3) + "$1\r\nT\r\n";
    String first = "*2\r\n$1\r\n0\r\n*2\r\n*2\r\n" + encodeItem(0) + encodeItem(1) + "$1\r\nT\r\n";
    String replies = second + first;
    for (int splitIndex = 0; splitIndex < replies.length(); splitIndex++) {
      CommandPipeline batch = startBatch(RespCommand.CMGET);
      int checkedBytes = checkReplies(batch, replies.substring(0, splitIndex));
      assertThat(batch.isComplete()).isFalse();
      checkReplies(batch, replies.substring(checkedBytes));
      assertThat(batch.isComplete()).isTrue();
      assertThat(batch.getItemCount()).isEqualTo(3);
      assertThat(batch.getFailedItemCount()).isEqualTo(1);
    }
  }

  @Test
  void wrongValuesAreDetected() {
    String value = encodeValue(0);
    int lastIndex = value.length() - 3;
    String changed = value.substring(0, lastIndex) + (char) (value.charAt(lastIndex) ^ 1) + "\r\n";
    for (String reply : List.of(encodeValue(1), changed, "$-1\r\n", "$1\r\nx\r\n")) {
      assertThatThrownBy(() -> checkReplies(startBatch(RespCommand.GET), reply))
          .isInstanceOf(WrongValueException.class);
    }
  }

  /** Returns two commands, whose keys count up from 0. */
  private CommandPipeline startBatch(RespCommand command) {
    CommandPipeline batch =
        new CommandPipeline(dataset, new RespWorkload(command, 2, 2, 1, List.of()));
    batch.encodeCommands(new AtomicInteger()::getAndIncrement);
    return batch;
  }

  private static int checkReplies(CommandPipeline batch, String replies) {
    return batch.checkReplies(replies.getBytes(ISO_8859_1), replies.length());
  }

  private String encodeValue(int keyIndex) {
    return "$20\r\n" + new String(dataset.createValue(keyIndex), ISO_8859_1) + "\r\n";
  }

  private String encodeItem(int keyIndex) {
    return "*4\r\n" + encodeValue(keyIndex) + "$1\r\n0\r\n$1\r\n1\r\n$6\r\nquorum\r\n";
  }
}
