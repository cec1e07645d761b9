package dev.currant.simulation.resp;

import dev.currant.simulation.resp.KeyAccess.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the accesses that have no row. Of four or more waiting plain writes of a key, a node stores
 * only the last, and answers each read between them from the write before it.
 */
final class ReplacedAccesses {
  private static final int MIN_WRITE_COUNT = 4;
  private static final Set<String> PLAIN_COMMANDS =
      Set.of("SET", "MSET", "DEL", "UNLINK", "GET", "MGET", "EXISTS");

  private final CommitLog commits;
  private final Set<KeyAccess> replaced = new HashSet<>();

  private ReplacedAccesses(CommitLog commits) {
    this.commits = commits;
  }

  /** {@code accesses} are those of one key, in the order in which they were sent. */
  static Set<KeyAccess> findAccesses(CommitLog commits, List<KeyAccess> accesses) {
    ReplacedAccesses finder = new ReplacedAccesses(commits);
    Map<Object, List<KeyAccess>> sequencesByOrder = new LinkedHashMap<>();
    for (KeyAccess access : accesses) {
      Command command = access.command;
      List<KeyAccess> sequence =
          sequencesByOrder.computeIfAbsent(
              command.tagged ? command : command.getConnection(), _ -> new ArrayList<>());
      if (PLAIN_COMMANDS.contains(command.name)) {
        sequence.add(access);
      } else if (access.hasSucceeded()) {
        finder.searchSequence(sequence);
        sequence.clear();
      }
    }
    sequencesByOrder.values().forEach(finder::searchSequence);
    return finder.replaced;
  }

  /** {@code sequence} has consecutive plain accesses of one connection. */
  private void searchSequence(List<KeyAccess> sequence) {
    List<KeyAccess> writes =
        sequence.stream()
            .filter(access -> !access.isRead() && access.outcome != Outcome.REFUSED)
            .toList();
    for (int firstIndex = 0; firstIndex < writes.size(); firstIndex++) {
      int lastIndex = findLastStoredIndex(writes, firstIndex);
      if (lastIndex - firstIndex + 1 >= MIN_WRITE_COUNT) {
        writes.subList(firstIndex, lastIndex).stream()
            .filter(write -> write.value == null || !isCommitted(write))
            .forEach(replaced::add);
      }
    }

    KeyAccess previousWrite = null;
    for (KeyAccess access : sequence) {
      if (!access.isRead()) {
        previousWrite = access;
      } else if (previousWrite != null
          && replaced.contains(previousWrite)
          && access.present == previousWrite.present
          && (access.value == null || access.value.equals(previousWrite.value))) {
        replaced.add(access);
      }
    }
  }

  /** Returns the last write that may be stored, and was sent before the first one's reply. */
  private int findLastStoredIndex(List<KeyAccess> writes, int firstIndex) {
    long replyNanos = writes.get(firstIndex).command.receivedNanos;
    int lastIndex = firstIndex;
    for (int index = firstIndex + 1;
        index < writes.size() && writes.get(index).command.sentNanos < replyNanos;
        index++) {
      lastIndex = isCommitted(writes.get(index)) ? index : lastIndex;
    }
    return lastIndex;
  }

  /** A tombstone does not tell its command, so any that followed a delete's sending counts. */
  private boolean isCommitted(KeyAccess write) {
    if (write.value != null) {
      return commits.findVersion(write.keyIndex, write.value) != KeyAccess.NO_VERSION;
    }
    return commits.findHighestVersion(
            write.keyIndex,
            commit -> commit.value() == null && commit.installedNanos() >= write.command.sentNanos)
        > 0;
  }
}
