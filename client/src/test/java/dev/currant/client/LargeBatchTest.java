package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LargeBatchTest {
  private static final int MAX_KEY_COUNT = 7;
  private static final String LIMIT_ERROR =
      "ERR reply exceeds the limit of 33554432 bytes; request fewer keys";

  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);

  LargeBatchTest() throws Exception {}

  @Test
  void batchIsSplitIfTheCommandExceedsTheReplyLimit() throws Exception {
    checkBatch(/* failsWholeCommand= */ true);
  }

  @Test
  void batchIsSplitIfItsLastItemsExceedTheReplyLimit() throws Exception {
    checkBatch(/* failsWholeCommand= */ false);
  }

  @Test
  void requestsGrowAgainAfterTheLargeValues() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    cluster.getNode(0).handler =
        command -> {
          requestCount.incrementAndGet();
          List<String> keys =
              command.arguments.subList(2, 2 + Integer.parseInt(command.arguments.get(1)));
          if (keys.stream().filter(key -> key.startsWith("large")).count() > MAX_KEY_COUNT) {
            command.replyError(LIMIT_ERROR);
          } else {
            command.replyItems(
                1, keys.stream().map(key -> FakeNode.encodeItem(key, 1)).toArray(String[]::new));
          }
        };
    List<String> keys =
        IntStream.range(0, 3000)
            .mapToObj(index -> (index < 10 ? "large" : "small") + index)
            .toList();

    BatchResult batch = cluster.connectClient().getBatch(keys, LONG_DEADLINE);

    assertThat(
            IntStream.range(0, keys.size())
                .mapToObj(index -> batch.getResult(index).getValueAsString()))
        .isEqualTo(keys);
    assertThat(requestCount).hasValueLessThan(20);
  }

  private void checkBatch(boolean failsWholeCommand) throws Exception {
    cluster.getNode(0).handler =
        command -> {
          String[] items = new String[Integer.parseInt(command.arguments.get(1))];
          Arrays.setAll(
              items,
              index ->
                  index < MAX_KEY_COUNT
                      ? FakeNode.encodeItem(command.arguments.get(2 + index), 1)
                      : "-" + LIMIT_ERROR + "\r\n");
          if (failsWholeCommand && items.length > MAX_KEY_COUNT) {
            command.replyError(LIMIT_ERROR);
          } else {
            command.replyItems(1, items);
          }
        };
    List<String> keys = IntStream.range(0, 305).mapToObj(index -> "key" + index).toList();

    BatchResult batch = cluster.connectClient().getBatch(keys, LONG_DEADLINE);

    for (int index = 0; index < keys.size(); index++) {
      assertThat(batch.getResult(index).getValueAsString()).isEqualTo(keys.get(index));
    }
  }
}
