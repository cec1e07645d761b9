import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.Session;
import dev.currant.client.Update;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Sets a stock of 5, prints "pause", and then decrements it in the same session. Argument: address.
 * Exits with 3 if the write succeeded and the decrement got CONFLICT.
 */
public final class RestockAndPurchase {
  private static final int TRIAL_COUNT = 10;

  public static void main(String[] arguments) throws InterruptedException {
    int reorderedCount = 0;
    try (CurrantClient client = CurrantClient.connect(arguments[0])) {
      for (int index = 0; index < TRIAL_COUNT; index++) {
        String key = "stock:" + index;
        Session session = client.createSession();
        Thread.sleep(2000);
        awaitOutcome(session.updateAsync(key, Update.incrementValue(0, 0, Long.MAX_VALUE)));
        var restock = session.setAsync(key, "5");
        System.out.println("pause");
        Thread.sleep(300);
        var purchase = session.updateAsync(key, Update.incrementValue(-1, 0, Long.MAX_VALUE));
        String outcomes = awaitOutcome(restock) + " " + awaitOutcome(purchase);
        System.out.println("write and decrement: " + outcomes);
        reorderedCount += outcomes.equals("OK CONFLICT") ? 1 : 0;
      }
    }
    System.exit(reorderedCount > 0 ? 3 : 0);
  }

  private static String awaitOutcome(CompletableFuture<?> future) {
    try {
      future.join();
      return "OK";
    } catch (CompletionException exception) {
      return ((CurrantException) exception.getCause()).getCode().name();
    }
  }
}
