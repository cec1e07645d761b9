import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes more asynchronous calls at once than the Java client's I/O thread starts in one iteration.
 * The session's writes of one key must take effect in call order.
 */
final class AsyncBurst {
  private final Environment environment;
  private final String clientName;
  private final Session session;
  private final List<CompletableFuture<Runnable>> recordWriters = new ArrayList<>();

  AsyncBurst(Environment environment, String clientName, Session session) {
    this.environment = environment;
    this.clientName = clientName;
    this.session = session;
  }

  void sendCalls() {
    String writeSessionId = environment.createId();
    String writtenKey = Workload.drawVersionedKey();
    for (int index = 0; index < 1500; index++) {
      RequestOptions options =
          RequestOptions.DEFAULT.withDeadline(
              Duration.ofMillis(Environment.drawInteger(5) == 0 ? 20 : 1000));
      if (index % 150 == 0) {
        String value = environment.createId();
        startCall(
            writeSessionId,
            "write",
            writtenKey,
            value,
            () -> session.setAsync(writtenKey, value, options),
            write -> Result.createSuccess("-", write.version()));
      }
      String key = Workload.drawVersionedKey();
      startCall(
          "shared-" + writeSessionId,
          "read",
          key,
          "0.999",
          () -> session.getAsync(key, options),
          JavaDriver::convertRead);
    }
    recordWriters.forEach(recordWriter -> recordWriter.join().run());
  }

  private <T> void startCall(
      String sessionId,
      String operation,
      String key,
      String argument,
      Supplier<CompletableFuture<T>> call,
      Function<T, Result> converter) {
    long startNanos = System.nanoTime();
    recordWriters.add(
        call.get()
            .handle(
                (reply, error) -> {
                  long endNanos = System.nanoTime();
                  Result result =
                      error == null
                          ? converter.apply(reply)
                          : Result.createFailure(((CurrantException) error).getCode().name());
                  return () ->
                      environment.writeRecord(
                          startNanos,
                          endNanos,
                          clientName,
                          sessionId,
                          operation,
                          key,
                          argument,
                          result,
                          -1);
                }));
  }
}
