package dev.currant.storage.rows;

import dev.currant.core.spi.Generation;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Stores the {@link Generation} of the rows in their database, so that it survives the loss of the
 * log. One thread at a time may write; any thread may read.
 */
public final class GenerationStore {
  /** Runs once {@link #hasShardData} is durable, and again at each later start. */
  public interface ShardDataListener {
    void handleShardData() throws IOException;
  }

  private final RowDatabase database;
  private final ShardDataListener listener;
  private volatile Generation generation = Generation.NONE;
  private volatile boolean hasShardData;

  public GenerationStore(RowDatabase database, ShardDataListener listener) throws IOException {
    this.listener = listener;
    this.database = database;
    byte[] stored = database.readBytes(Metadata.GENERATION);
    if (stored != null) {
      ByteBuffer buffer = ByteBuffer.wrap(stored);
      generation = Generation.decodeFrom(buffer);
      hasShardData = buffer.get() != 0;
    }
    notifyListener();
  }

  public Generation getGeneration() {
    return generation;
  }

  /** See {@code RecoveredState.hasShardData}. */
  public boolean hasShardData() {
    return hasShardData;
  }

  /** Returns once both values are durable. {@link #hasShardData} never becomes false again. */
  public void writeGeneration(Generation newGeneration, boolean newHasShardData)
      throws IOException {
    boolean mergedFlag = hasShardData || newHasShardData;
    if (newGeneration.equals(generation) && mergedFlag == hasShardData) {
      return;
    }
    ByteBuffer buffer = newGeneration.encodeTo(ByteBuffer.allocate(Generation.ENCODED_BYTES + 1));
    database.writeBytes(Metadata.GENERATION, buffer.put((byte) (mergedFlag ? 1 : 0)).array());
    database.flushMemtables();
    generation = newGeneration;
    hasShardData = mergedFlag;
    notifyListener();
  }

  private void notifyListener() throws IOException {
    if (hasShardData) {
      listener.handleShardData();
    }
  }
}
