package dev.currant.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A history is a list of {@code COMMAND:ID:SENT:RECEIVED} on one key. Write {@code ID} has version
 * {@code 10 * ID}, and a read of -1 is nil.
 */
class PlainReadTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      current value           | set:1:0:1 set:2:2:3 get:2:4:5                         | ''
      concurrent write        | set:1:0:1 get:2:2:5 set:2:3:9 get:1:4:6               | ''
      nil before a write      | set:1:0:5 get:-1:1:2                                  | ''
      delete sent after nil   | set:1:0:1 get:-1:2:5 del:2:3:9                        | ''
      slow nil                | del:1:0:1 get:-1:2:9 set:2:3:4 get:2:5:6              | ''
      nil of the older delete | set:1:0:1 del:2:2:9 set:3:2:9 del:4:2:9 get:-1:3:4 get:3:5:6 | ''
      unknown writes          | set:3:0:1 unknownSet:1:2:3 get:1:4:5 unknownDel:2:6:7 get:-1:8:9 | ''
      late unknown delete     | unknownDel:3:0:1 set:1:2:3 get:-1:4:5 get:-1:6:7      | ''
      write beside the nil    | set:1:0:1 unknownDel:3:2:3 set:2:4:7 get:-1:5:6 get:-1:8:9 | ''
      two unknown deletes     | set:1:0:1 unknownDel:2:2:3 unknownDel:4:2:3 get:-1:4:5 set:3:6:7 get:-1:8:9 | ''
      repeated unknown delete | set:1:0:1 unknownDel:2:2:3 get:-1:4:5 set:3:6:7 get:-1:8:9 | CERTAIN_READS
      stale value             | set:1:0:1 set:2:2:3 get:1:4:5                         | CERTAIN_READS
      stale nil               | del:1:0:1 set:2:2:3 get:-1:4:5                        | CERTAIN_READS
      nil without a delete    | set:1:0:1 get:-1:2:3 del:2:4:5                        | CERTAIN_READS
      older value after value | set:1:0:1 set:2:2:9 get:2:3:4 get:1:5:6               | SESSIONS
      older value after nil   | set:1:0:1 del:2:2:9 get:-1:3:4 get:1:5:6              | SESSIONS
      older nil after value   | set:1:0:9 get:1:1:2 get:-1:3:4                        | SESSIONS
      value from the future   | get:1:0:1 set:1:2:3                                   | WRITTEN_VALUES
      corrupt value           | set:1:0:1 get:-2:2:3                                  | WRITTEN_VALUES
      rejected value          | rejectedSet:1:0:1 get:1:2:3                           | DURABILITY
      """)
  void checksPlainReads(String name, String operations, String expectedPromise) {
    OperationBuffer history = new OperationBuffer();
    Arrays.stream(operations.split(" ")).forEach(operation -> addOperation(history, operation));
    HistoryChecker checker = new HistoryChecker(_ -> false);
    checker.addOperations(history);

    assertThat(checker.finishCheck(1).findBrokenVerdicts().stream().map(Verdict::promise).toList())
        .as(name)
        .hasToString("[" + expectedPromise + "]");
  }

  private static void addOperation(OperationBuffer history, String text) {
    String[] fields = text.split(":", -1);
    String command = fields[0];
    int writeId = Integer.parseInt(fields[1]);
    long sentNanos = Long.parseLong(fields[2]);
    long receivedNanos = Long.parseLong(fields[3]);
    if (command.equals("get")) {
      int regionIndex = history.getOperationCount() % 3;
      history.addRead(
          ReadRecord.createPlainRead(sentNanos, receivedNanos, 0, regionIndex, writeId));
      return;
    }
    WriteRecord.Outcome outcome =
        switch (command) {
          case "set", "del" -> WriteRecord.Outcome.ACKNOWLEDGED;
          case "rejectedSet" -> WriteRecord.Outcome.REJECTED;
          default -> WriteRecord.Outcome.UNKNOWN;
        };
    boolean isDelete = command.equals("del") || command.equals("unknownDel");
    history.addWrite(
        new WriteRecord(
            sentNanos,
            receivedNanos,
            0,
            Operation.NO_SESSION,
            writeId,
            isDelete,
            outcome,
            10L * writeId));
  }
}
