package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.FakeNode.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
final class BulkListenerTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster(1, 1);
  private final FakeNode node = cluster.getNode(0);

  /** Its writers have a window of 8 rows. */
  private final CurrantClient client =
      cluster.connectClient(cluster.createConfig().setMaxInFlightRequests(16));

  private final BulkWriter writer = client.createBulkWriter(this::repeatRow);
  private final List<Long> firstUnfinishedIndexes = new ArrayList<>();

  BulkListenerTest() throws Exception {}

  @Test
  void listenerMayWriteAndFlushRows() throws Exception {
    for (int index = 0; index < 8; index++) {
      writer.writeRow(new byte[] {(byte) index}, "first".getBytes(UTF_8));
    }
    Command firstBatch = node.takeCommand();
    node.handler =
        command -> {
          // A repeated row may share a request with first attempts.
          String[] items = new String[Integer.parseInt(command.arguments.get(1))];
          Arrays.setAll(
              items,
              index ->
                  command.arguments.get(3 + 2 * index).equals("first")
                      ? "-ERR scripted\r\n"
                      : FakeNode.encodeBulk("0000000000000008"));
          command.replyItems(8, items);
        };
    node.handler.accept(firstBatch);
    writer.flushRows();

    assertThat(writer.getFailedRowCount()).isEqualTo(8);
    assertThat(writer.getSavedRowCount()).isEqualTo(8);
    assertThat(firstUnfinishedIndexes).startsWith(1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void listenerCannotRepeatRowsOnceTheClientIsClosed() throws Exception {
    writer.writeRow(new byte[1], new byte[1]);
    client.close();

    assertThatThrownBy(writer::flushRows).hasMessageContaining("the client is closed");
    assertThat(writer.getFailedRowCount()).isEqualTo(1);
  }

  @Test
  void closeReportsEveryRowAlthoughTheListenerThrows() throws Exception {
    CompletableFuture<Void> firstReport = new CompletableFuture<>();
    BulkWriter throwingWriter =
        client.createBulkWriter(
            (rowIndex, key, value, error) -> {
              firstReport.complete(null);
              throw error;
            });
    throwingWriter.writeRow(new byte[] {1}, new byte[1]);
    throwingWriter.deleteRow(new byte[] {2});
    FutureTask<Boolean> replies =
        new FutureTask<>(
            () -> {
              node.takeCommand().replyError("ERR scripted");
              firstReport.join();
              Thread.sleep(50);
              node.takeCommand().replyError("ERR scripted");
              return true;
            });
    new Thread(replies).start();

    assertThatThrownBy(throwingWriter::close).hasMessageContaining("scripted");

    assertThat(throwingWriter.getFailedRowCount()).isEqualTo(2);
    assertThat(replies.get()).isTrue();
  }

  /** Bug 502. The second row waits for the first, so its call runs the listener. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowIsSentAlthoughTheListenerThrowsForAnEarlierRow(boolean throwsError) throws Exception {
    BulkWriter throwingWriter =
        client.createBulkWriter(
            (rowIndex, key, value, error) -> {
              if (throwsError) {
                throw new AssertionError(error.getMessage());
              }
              throw error;
            });
    List<String> sentValues = failFirstRow(throwingWriter);

    assertThatThrownBy(() -> throwingWriter.writeRow(new byte[1], "third".getBytes(UTF_8)))
        .hasMessageContaining("scripted");
    throwingWriter.close();

    assertThat(sentValues).containsExactly("third");
    assertThat(throwingWriter.getSavedRowCount()).isEqualTo(1);
    assertThat(throwingWriter.getFailedRowCount()).isEqualTo(1);
  }

  @Test
  void repeatedRowPrecedesALaterRowOfItsKey() throws Exception {
    List<String> sentValues = failFirstRow(writer);

    writer.writeRow(new byte[1], "third".getBytes(UTF_8));
    writer.close();

    assertThat(sentValues).containsExactly("second", "third");
  }

  /** Writes a row that fails. Returns the list that receives the values of all later rows. */
  private List<String> failFirstRow(BulkWriter target) throws Exception {
    List<String> sentValues = new CopyOnWriteArrayList<>();
    target.writeRow(new byte[1], "first".getBytes(UTF_8));
    Command firstBatch = node.takeCommand();
    node.handler =
        command -> {
          sentValues.add(command.arguments.get(3));
          command.replyItems(8, FakeNode.encodeBulk("0000000000000008"));
        };
    firstBatch.replyError("ERR scripted");
    return sentValues;
  }

  private void repeatRow(long rowIndex, byte[] key, byte[] value, CurrantException error) {
    firstUnfinishedIndexes.add(writer.getFirstUnfinishedRowIndex());
    try {
      writer.writeRow(key, "second".getBytes(UTF_8));
      writer.flushRows();
    } catch (InterruptedException exception) {
      throw new AssertionError("interrupted in the listener", exception);
    }
  }
}
