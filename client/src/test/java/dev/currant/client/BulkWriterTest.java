package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BulkWriterTest {

  @Test
  void savesOrReportsEveryRowAndKeepsOrderPerKey() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 2)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      Map<String, String> rows = new ConcurrentHashMap<>();
      AtomicInteger commandCount = new AtomicInteger();
      AtomicInteger unknownCount = new AtomicInteger();
      node.handler =
          command -> {
            if (command.getKey().equals("unknown")) {
              unknownCount.incrementAndGet();
              command.replyError("UNKNOWN no quorum");
            } else if (commandCount.incrementAndGet() % 97 == 0) {
              command.replyError("BUSY overloaded");
            } else {
              rows.put(command.getKey(), command.arguments.get(2));
              command.replySaved(1);
            }
          };
      List<String> failures = new ArrayList<>();
      BulkWriter writer =
          client.createBulkWriter(
              (rowIndex, key, value, error) -> failures.add(rowIndex + " " + error.getCode()));
      writer.writeRow("unknown".getBytes(UTF_8), new byte[1]);
      writer.writeRow(new byte[2000], new byte[1]);
      for (int index = 0; index < 4000; index++) {
        writer.writeRow(
            ("key" + index / 2).getBytes(UTF_8), Integer.toString(index % 2).getBytes(UTF_8));
      }
      writer.close();
      assertThat(failures).containsExactlyInAnyOrder("0 UNKNOWN", "1 ERR");
      assertThat(unknownCount).hasValue(1);
      assertThat(writer.getSavedRowCount()).isEqualTo(4000);
      assertThat(writer.getFailedRowCount()).isEqualTo(2);
      assertThat(rows).hasSize(2000).doesNotContainValue("0");
    }
  }

  @Test
  void reportsRowsAfterTheClientIsClosed() throws Exception {
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      CurrantClient client = cluster.connectClient();
      FakeNode node = cluster.getNode(0);
      List<ErrorCode> codes = new ArrayList<>();
      try (BulkWriter writer =
          client.createBulkWriter((rowIndex, key, value, error) -> codes.add(error.getCode()))) {
        writer.writeRow(new byte[] {1}, new byte[1]);
        node.takeCommand();
        client.close();
        writer.writeRow(new byte[] {2}, new byte[1]);
      }
      assertThat(codes).containsExactly(ErrorCode.UNKNOWN, ErrorCode.UNAVAILABLE);
    }
  }
}
