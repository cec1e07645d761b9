package dev.currant.core.spi;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The release whose peer protocol and stored formats a node uses. It never decreases. Thread-safe.
 *
 * <p>Code checks {@link #isAtLeast} where it <em>creates</em> data of a new format. Decoding,
 * storing and relaying such data need no check: every packet and frame carries its sender's level,
 * and is decoded only after {@link #acceptLevel} has raised the receiver to it. So no earlier
 * release gets that data, from a peer or from a disk.
 */
public final class FeatureLevel {
  /** Also the level of an empty data directory, and of one from an earlier release. */
  public static final int RELEASE_0_2 = 1;

  public static final int RELEASE_0_3 = 2;

  public static final int RELEASE_0_4 = 3;

  /** The level of this release. */
  public static final int NEWEST = RELEASE_0_4;

  /** The node's disk and process. Its methods are called on any thread, and must not block. */
  public interface Store {
    /** Returns the highest level that the process supports. */
    int getSupportedLevel();

    /** Returns the durable level, with which the node would restart. */
    int getStoredLevel();

    /**
     * Starts to store {@code level}, or to end the process if it is not supported. The call is
     * repeated until the level is stored.
     */
    void requestLevel(int level);
  }

  private record FixedStore(int level) implements Store {
    @Override
    public int getSupportedLevel() {
      return level;
    }

    @Override
    public int getStoredLevel() {
      return level;
    }

    @Override
    public void requestLevel(int requestedLevel) {}
  }

  private final Store store;

  /** The highest level that the cluster is known to have reached. */
  private final AtomicInteger clusterLevel;

  public FeatureLevel(Store store) {
    this.store = store;
    this.clusterLevel = new AtomicInteger(store.getStoredLevel());
  }

  /** Creates an instance that refuses every level above {@code level}. */
  public static FeatureLevel createFixed(int level) {
    return new FeatureLevel(new FixedStore(level));
  }

  public int getLevel() {
    return Math.min(clusterLevel.get(), store.getStoredLevel());
  }

  public int getSupportedLevel() {
    return store.getSupportedLevel();
  }

  public int getStoredLevel() {
    return store.getStoredLevel();
  }

  public boolean isAtLeast(int level) {
    return getLevel() >= level;
  }

  /**
   * Starts to store {@code level}. The node uses a stored level from its next start or {@link
   * #acceptLevel} on.
   */
  public void prepareLevel(int level) {
    if (store.getStoredLevel() < level) {
      store.requestLevel(level);
    }
  }

  /**
   * Raises this node to {@code level}, which the cluster has reached. Returns false until that
   * level is durable; the caller must then drop the data that came with it.
   */
  public boolean acceptLevel(int level) {
    if (!isAtLeast(level)) {
      clusterLevel.accumulateAndGet(level, Math::max);
      prepareLevel(level);
    }
    return isAtLeast(level);
  }
}
