import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.client.Session;
import dev.currant.protocol.ReadPath;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Connects, waits for a byte of input, and prints the value that a new session gets from a near
 * cache, and then that session's token. Arguments: address, key, importsToken. With importsToken,
 * the session that fills the cache comes from another client, where it has read the same key.
 */
public final class CacheHitExporter {
  private static final int CLIENT_COUNT = 10;
  private static final int MAX_READ_COUNT = 1_000;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String key = arguments[1];
    boolean importsToken = Boolean.parseBoolean(arguments[2]);
    ClientConfig config =
        ClientConfig.createBuilder().addSeed(arguments[0]).setNearCacheBytes(1 << 20).build();
    CurrantClient firstClient = CurrantClient.connect(config);
    List<CurrantClient> secondClients =
        Stream.generate(() -> CurrantClient.connect(config)).limit(CLIENT_COUNT).toList();
    System.out.println("connected");
    System.in.read();

    Session firstPage = firstClient.createSession();
    readUntilHit(firstPage, key);
    String cookie = firstPage.exportToken();
    Thread.sleep(200);
    // A miss of otherUser completes its client's token, so each attempt needs an unused client.
    for (CurrantClient secondClient : secondClients) {
      Session secondPage = secondClient.createSession();
      if (importsToken) {
        secondPage.importToken(cookie);
      }
      readUntilHit(secondPage, key);
      Session otherUser = secondClient.createSession();
      ReadResult result = otherUser.get(key);
      if (result.getPath() == ReadPath.LEASE) {
        System.out.println(result.getValueAsString() + " " + otherUser.exportToken());
        System.exit(0);
      }
    }
    System.err.println("no near-cache hit at " + CLIENT_COUNT + " clients");
    System.exit(2);
  }

  private static void readUntilHit(Session session, String key) throws InterruptedException {
    for (int readCount = 0;
        readCount < MAX_READ_COUNT && session.get(key).getPath() != ReadPath.LEASE;
        readCount++) {
      Thread.sleep(1);
    }
  }
}
