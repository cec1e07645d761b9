import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;

/**
 * Fills a near cache, and then compares its hits with an uncached client's earlier reads.
 * Arguments: address, keyCount, deadlineMillis. Exits with 3 if a hit returned a key that was
 * already missing.
 */
public final class ExpiredKeyReader {
  private static final long OBSERVATION_MILLIS = 4_000;

  public static void main(String[] arguments) {
    int keyCount = Integer.parseInt(arguments[1]);
    long deadlineMillis = Long.parseLong(arguments[2]);
    CurrantClient plainClient = CurrantClient.connect(arguments[0]);
    CurrantClient cachingClient =
        CurrantClient.connect(
            ClientConfig.createBuilder().addSeed(arguments[0]).setNearCacheBytes(64 << 20).build());
    int missingCount = 0;
    int staleCount = 0;
    long lastStaleMillis = 0;
    for (int index = 0; System.currentTimeMillis() < deadlineMillis + OBSERVATION_MILLIS; index++) {
      String key = "price:" + index % keyCount;
      long lateMillis = System.currentTimeMillis() - deadlineMillis;
      try {
        // The reads of this key renew the lease while the other client waits.
        cachingClient.get("other");
        boolean isMissing =
            lateMillis > 0
                && plainClient.get(key, RequestOptions.DEFAULT.withConfidence(1)).getValue()
                    == null;
        cachingClient.get("other");
        ReadResult result = cachingClient.get(key);
        missingCount += isMissing ? 1 : 0;
        if (isMissing && result.getValue() != null && result.getConfidence() == 1) {
          staleCount++;
          lastStaleMillis = lateMillis;
        }
      } catch (CurrantException exception) {
        System.err.println("key=" + key + " error=" + exception.getCode());
      }
    }
    System.out.printf(
        "missingCount=%d staleCount=%d lastStaleMillis=%d%n",
        missingCount, staleCount, lastStaleMillis);
    System.exit(missingCount == 0 ? 2 : staleCount > 0 ? 3 : 0);
  }
}
