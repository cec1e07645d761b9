package dev.currant.client;

import static dev.currant.client.FakeCluster.LONG_DEADLINE;
import static dev.currant.client.FakeCluster.awaitErrorCode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.FakeNode.Command;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.LeaseGrant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class BulkRowOrderTest {
  private static final byte[] KEY = "key".getBytes(UTF_8);
  private static final String COMMITTED = FakeNode.encodeBulk("0000000000000008");

  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.getNode(0);
  private final CurrantClient client = cluster.connectClient();
  private final List<ErrorCode> failures = new ArrayList<>();
  private final BulkWriter writer = createWriter();

  BulkRowOrderTest() throws Exception {}

  @Test
  void rowsAndSingleWritesOfOneKeyAreSentInCallOrder() throws Exception {
    var unusedFirst = client.setAsync("key", "1", LONG_DEADLINE);
    writer.writeRow(KEY, "2".getBytes(UTF_8));
    createWriter().writeRow(KEY, "3".getBytes(UTF_8));
    CompletableFuture<WriteResult> last = client.deleteAsync(KEY, LONG_DEADLINE);

    takeOnlyCommand("CSET", "key", "1").replyCommitted(1);
    takeOnlyCommand("CMSET", "1", "key", "2").replyItems(8, COMMITTED);
    takeOnlyCommand("CMSET", "1", "key", "3").replyItems(8, COMMITTED);
    takeOnlyCommand("CDEL", "key").replyCommitted(9);

    assertThat(last.get().version()).isEqualTo(9);
  }

  @Test
  void refusedRowIsNotRepeatedAfterALaterWrite() throws Exception {
    writer.writeRow(KEY, KEY);
    CompletableFuture<WriteResult> later = client.deleteAsync(KEY, LONG_DEADLINE);

    takeOnlyCommand("CMSET").replyError("BUSY overloaded");
    takeOnlyCommand("CDEL").replyCommitted(9);
    later.get();
    writer.flushRows();

    assertThat(failures).containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(node.commands).isEmpty();
  }

  @Test
  void refusedRowIsRepeatedAfterAWriteOfAnotherKeyWithTheSameLeaseHash() throws Exception {
    writer.writeRow(KEY, KEY);
    Command attempt = takeOnlyCommand("CMSET");
    var unused = client.deleteAsync(findCollidingKey(), LONG_DEADLINE);
    node.handler = BulkRowOrderTest::commitCommand;
    attempt.replyError("BUSY overloaded");
    writer.flushRows();

    assertThat(failures).isEmpty();
    assertThat(writer.getSavedRowCount()).isEqualTo(1);
  }

  @Test
  void refusedWriteIsRepeatedAfterAWriteOfAnotherKeyWithTheSameLeaseHash() throws Exception {
    try (FakeCluster twoRegions = new FakeCluster(2, 1)) {
      CurrantClient session = twoRegions.connectClient();
      twoRegions.getNode(1).handler = BulkRowOrderTest::commitCommand;
      CompletableFuture<WriteResult> first = session.deleteAsync(KEY, LONG_DEADLINE);
      Command attempt = twoRegions.getNode(0).takeCommand();
      twoRegions.getNode(0).handler = BulkRowOrderTest::commitCommand;
      session.deleteAsync(findCollidingKey(), LONG_DEADLINE).get();
      attempt.replyError("UNAVAILABLE scripted");

      assertThat(first.get().version()).isEqualTo(9);
    }
  }

  private static byte[] findCollidingKey() {
    return IntStream.range(0, 256)
        .mapToObj(lastByte -> new byte[] {0, KEY[0], KEY[1], (byte) lastByte})
        .filter(key -> LeaseGrant.hashKey(key) == LeaseGrant.hashKey(KEY))
        .findFirst()
        .orElseThrow();
  }

  private static void commitCommand(Command command) {
    if (command.arguments.get(0).equals("CMSET")) {
      command.replyItems(8, COMMITTED);
    } else {
      command.replyCommitted(9);
    }
  }

  @Test
  void writeThatTimesOutBehindARowLetsItBeRepeated() throws Exception {
    writer.writeRow(KEY, KEY);
    RequestOptions options = RequestOptions.DEFAULT.withDeadline(Duration.ofMillis(20));
    assertThat(awaitErrorCode(client.deleteAsync(KEY, options))).isEqualTo(ErrorCode.UNAVAILABLE);

    Command attempt = takeOnlyCommand("CMSET");
    node.handler = command -> command.replyItems(8, COMMITTED);
    attempt.replyError("BUSY overloaded");
    writer.flushRows();

    assertThat(writer.getSavedRowCount()).isEqualTo(1);
  }

  @Test
  void backfillDelaysNoOtherWrite() throws Exception {
    writer.backfillRow(KEY, KEY);
    takeOnlyCommand("CMSET");
    var unused = client.deleteAsync(KEY, LONG_DEADLINE);
    takeOnlyCommand("CDEL");
  }

  private BulkWriter createWriter() {
    return client.createBulkWriter((rowIndex, key, value, error) -> failures.add(error.getCode()));
  }

  /** A later read on the same connection shows that no further command was sent. */
  private Command takeOnlyCommand(String... expectedArguments) throws InterruptedException {
    Command command = node.takeCommand();
    assertThat(command.arguments).startsWith(expectedArguments);
    var unused = client.getAsync("marker", LONG_DEADLINE);
    assertThat(node.takeCommand().arguments).startsWith("CGET", "marker");
    return command;
  }
}
