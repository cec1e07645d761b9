package dev.currant.client.internal.session;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders those writes of one session and key that no connection orders: a node queues a bulk row
 * separately, and an update with a request id may be repeated at another node. Equal hashes of
 * different keys count as one key. Thread-safe.
 */
public final class KeySequencer {
  /** The groups of a key change only within {@code compute} of that key. */
  private final ConcurrentHashMap<Long, Group> lastGroups = new ConcurrentHashMap<>();

  private enum Kind {
    ROW,
    /** Single writes and updates, which {@code WriteOrder} keeps in order. */
    ORDERED_WRITES,
    /** One update with a request id. */
    UPDATE,
    /** Increments with request ids, which have no order among each other. */
    INCREMENTS
  }

  /** Consecutive writes of one key that may be in flight together. */
  public final class Group {
    /** Completes once no earlier write of the key can get a version any more. */
    public final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();

    private final Long keyHash;
    private final Kind kind;
    private int activeCount = 1;
    private boolean blocked;
    private @Nullable Group next;

    /** The group that the end of this one has unblocked. */
    private @Nullable Group unblockedGroup;

    private Group(Long keyHash, Kind kind, @Nullable Group previous) {
      this.keyHash = keyHash;
      this.kind = kind;
      if (previous != null) {
        previous.next = this;
        blocked = previous.blocked || previous.activeCount > 0;
      }
      if (!blocked) {
        ready.complete(null);
      }
    }

    /** Returns whether the group's writes rely on {@code WriteOrder} and their connection. */
    public boolean isOrdered() {
      return kind == Kind.ORDERED_WRITES;
    }

    /**
     * Ends one write of the group. If {@code mayRepeat}, {@link #tryRepeatRow} or {@link
     * #discardRow} must follow; later writes do not wait for that.
     */
    public void finishWrite(boolean mayRepeat) {
      lastGroups.compute(
          keyHash,
          (hash, last) -> {
            if (--activeCount > 0 || blocked) {
              return last;
            }
            for (Group later = next; later != null; later = later.next) {
              later.blocked = false;
              if (later.activeCount > 0) {
                unblockedGroup = later;
                return last;
              }
            }
            // Any later writes have ended unsent.
            next = null;
            return mayRepeat ? this : null;
          });
      Group unblocked = unblockedGroup;
      if (unblocked != null) {
        unblocked.ready.complete(null);
      }
    }

    /** Returns false if a later write of the key has started, which the row must not follow. */
    public boolean tryRepeatRow() {
      return equals(
          lastGroups.computeIfPresent(
              keyHash,
              (hash, last) -> {
                activeCount = equals(last) ? 1 : 0;
                return last;
              }));
    }

    public void discardRow() {
      lastGroups.remove(keyHash, this);
    }
  }

  /** Adds a write, which must not be sent before the returned group is ready. */
  public Group addWrite(long keyHash, boolean isRow) {
    return lastGroups.compute(
        keyHash, (hash, last) -> joinGroup(hash, isRow ? Kind.ROW : Kind.ORDERED_WRITES, last));
  }

  /**
   * As {@link #addWrite}, for an update. One that must follow other writes becomes an ordered
   * write, because the node batches those, whereas each further group would cost a round trip.
   */
  public Group addUpdate(long keyHash, boolean isIncrement) {
    Kind kind = isIncrement ? Kind.INCREMENTS : Kind.UPDATE;
    return lastGroups.compute(
        keyHash,
        (hash, last) -> {
          boolean isIndependent = last == null || (isIncrement && last.kind == Kind.INCREMENTS);
          return joinGroup(hash, isIndependent ? kind : Kind.ORDERED_WRITES, last);
        });
  }

  private Group joinGroup(Long keyHash, Kind kind, @Nullable Group last) {
    if (last == null || last.kind != kind || kind == Kind.ROW) {
      return new Group(keyHash, kind, last);
    }
    last.activeCount++;
    return last;
  }
}
