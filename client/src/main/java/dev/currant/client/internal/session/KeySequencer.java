package dev.currant.client.internal.session;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders a bulk row and its session's other writes of the same key, which no connection does: nodes
 * queue them separately. Equal hashes of different keys count as one key. Thread-safe.
 */
public final class KeySequencer {
  /** The groups of a key change only within {@code compute} of that key. */
  private final ConcurrentHashMap<Long, Group> lastGroups = new ConcurrentHashMap<>();

  /** One bulk row, or consecutive single writes, which {@code WriteOrder} keeps in order. */
  public final class Group {
    /** Completes once no earlier write of the key can get a version any more. */
    public final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();

    private final Long keyHash;
    private final boolean isRow;
    private int activeCount = 1;
    private boolean blocked;
    private @Nullable Group next;

    /** The group that the end of this one has unblocked. */
    private @Nullable Group unblockedGroup;

    private Group(Long keyHash, boolean isRow, @Nullable Group previous) {
      this.keyHash = keyHash;
      this.isRow = isRow;
      if (previous != null) {
        previous.next = this;
        blocked = previous.blocked || previous.activeCount > 0;
      }
      if (!blocked) {
        ready.complete(null);
      }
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
        keyHash,
        (hash, last) -> {
          if (last == null || last.isRow || isRow) {
            return new Group(hash, isRow, last);
          }
          last.activeCount++;
          return last;
        });
  }
}
