package dev.currant.storage;

import static dev.currant.storage.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.JobKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The oldest tombstone starts a purge, and the first purge ends all backfills. */
class JobTombstoneTest {
  @AutoClose private TestShard shard;
  private TestNode node;

  @BeforeEach
  void createShard(@TempDir Path root) throws IOException {
    shard = new TestShard(root);
    node = shard.startNode(0);
  }

  @Test
  void tombstonesOfAFewJobsStartNoPurge() throws IOException {
    deleteKeys(100, JobKeys::createKey);
    long userVersion = deleteKeys(1, name -> name.getBytes(UTF_8));
    assertThat(awaitOldestVersion()).isEqualTo(userVersion);
  }

  @Test
  void tombstonesOfManyJobsStartAPurge() throws IOException {
    long firstVersion = deleteKeys(5000, JobKeys::createKey);
    assertThat(awaitOldestVersion()).isEqualTo(firstVersion);
  }

  private long awaitOldestVersion() throws IOException {
    // A scan writes the buffered rows to the database.
    node.storage.scanRows(0, 0, 1);
    waitUntil(() -> node.storage.getRowStore().getOldestTombstoneVersion() != Long.MAX_VALUE);
    return node.storage.getRowStore().getOldestTombstoneVersion();
  }

  /** Returns the first delete's version. */
  private long deleteKeys(int keyCount, Function<String, byte[]> keyFactory) {
    List<Entry> entries = node.createEntries(0, keyCount, 1);
    for (Entry entry : entries) {
      long version = entry.getVersion();
      node.installEntry(new Entry(keyFactory.apply(Long.toString(version)), null, version));
    }
    return entries.getFirst().getVersion();
  }
}
