package dev.currant.storage;

import static dev.currant.storage.TestNode.awaitResult;
import static dev.currant.storage.TestNode.copyDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.core.spi.Generation;
import dev.currant.core.spi.LossRecord;
import dev.currant.core.spi.PurgeState;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows keep their generation, and are never combined with those of another. */
class StoredGenerationTest {
  private static final Generation FIRST = createGeneration(7, 1);

  @TempDir Path root;
  @AutoClose private TestShard shard;
  private TestNode node;

  @BeforeEach
  void saveFirstGeneration() throws IOException {
    shard = new TestShard(root);
    node = shard.startNode(0);
    node.purgeState = PurgeState.NONE.replaceGeneration(FIRST);
    node.saveKeys(0, 10, 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "rows"})
  void generationSurvivesTheLossOfEitherDirectory(String name) throws IOException {
    node.close();
    DurableFiles.deleteDirectory(node.dataDirectory.resolve(name));

    for (int startIndex = 0; startIndex < 2; startIndex++) {
      shard.startNode(0);
      assertThat(node.purgeState.generation()).isEqualTo(FIRST);
      assertThat(node.storage.getRecoveredState().hasShardData()).isTrue();
      assertThat(node.computeDigest()).startsWith("10:");
    }
  }

  @ParameterizedTest
  @CsvSource({"log, 8, 1", "log, 7, 2", "rows, 8, 1", "rows, 6, 1", "rows, 7, 2"})
  void logOfAnotherGenerationIsSetAsideUnread(String oldName, long identity, int sequence)
      throws IOException {
    Generation second = createGeneration(identity, sequence);
    node.storage.getRowStore().discardDisk(PurgeState.NONE.replaceGeneration(second));
    shard.startNode(0).saveKeys(100, 3, 10);
    node.close();
    copyDirectory(
        node.dataDirectory.resolve(oldName + "-1.damaged"), node.dataDirectory.resolve(oldName));

    shard.startNode(0);

    boolean hasOldRows = oldName.equals("rows");
    assertThat(node.purgeState.generation()).isEqualTo(hasOldRows ? FIRST : second);
    assertThat(node.computeDigest()).startsWith(hasOldRows ? "10:" : "3:");
    assertThat(node.storage.getRecoveredState().diskComplete()).isFalse();
    assertThat(node.dataDirectory.resolve("log-2.damaged")).isNotEmptyDirectory();
  }

  @Test
  void donorOfAnotherIdentityIsRefused() throws IOException {
    TestNode receiver = shard.startNode(1);
    receiver.purgeState = PurgeState.NONE.replaceIdentity(8);
    receiver.lagging = true;
    receiver.raiseVisibleThrough(0);

    assertThatThrownBy(() -> awaitResult(receiver.fetchRows(0)))
        .hasMessageContaining("shard identity");
    assertThat(receiver.computeDigest()).startsWith("0:");
  }

  @Test
  void copyFromBeforeAPurgeIsKeptWhenTheIdentityChanges() throws IOException {
    long bound = shard.clock.incrementAndGet();
    PurgeState purged = new PurgeState(bound, bound, bound, bound, true);
    node.storage.getRowStore().discardDisk(purged.replaceGeneration(FIRST));
    shard.startNode(0);
    assertThat(node.storage.getRecoveredState().hasShardData()).isFalse();

    node.storage.getRowStore().discardDisk(PurgeState.NONE.replaceIdentity(8));
    shard.startNode(0);

    assertThat(node.dataDirectory.resolve("outdated-1.damaged/rows")).isNotEmptyDirectory();
  }

  @Test
  void initMarkerLastsUntilTheDiskHasTheShardsData() throws IOException {
    InitMarker marker = new InitMarker(shard.nodes.get(1).dataDirectory);
    marker.writeMarker();
    TestNode added = shard.startNode(1);
    assertThat(marker.isPresent()).isTrue();

    added.saveKeys(0, 0, 0);

    assertThat(marker.isPresent()).isFalse();
  }

  private static Generation createGeneration(long identity, int sequence) {
    return new Generation(identity, new LossRecord(sequence, 0, 1, 2));
  }
}
