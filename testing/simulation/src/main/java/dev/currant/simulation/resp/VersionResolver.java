package dev.currant.simulation.resp;

import dev.currant.protocol.Versions;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.resp.CommitLog.Commit;
import dev.currant.simulation.resp.KeyAccess.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions of each access, and checks that its reply agrees with what was committed.
 *
 * @param replaced the {@link ReplacedAccesses} of the key
 */
record VersionResolver(CommitLog commits, Set<KeyAccess> replaced) {
  /** {@code accesses} are those of one key, in the order in which they were sent. */
  void resolveVersions(List<KeyAccess> accesses) {
    Map<Object, KeyAccess> successorsByOrder = new HashMap<>();
    for (KeyAccess access : accesses.reversed()) {
      Command command = access.command;
      Object order = command.tagged ? command : command.getConnection();
      if (access.value != null) {
        resolveValue(access, access.value, successorsByOrder.get(order));
      } else if (access.isRead()) {
        resolveReadWithoutValue(access);
      } else if (access.outcome == Outcome.ACKNOWLEDGED) {
        resolveDelete(access);
      }
      // Any other access was refused or replaced, or has no reply that would tell.
      if (access.minVersion != KeyAccess.NO_VERSION) {
        successorsByOrder.put(order, access);
      }
    }
  }

  private void resolveValue(KeyAccess access, String value, @Nullable KeyAccess successor) {
    long version = commits.findVersion(access.keyIndex, value);
    access.setVersions(version, version);
    if (version != KeyAccess.NO_VERSION && access.outcome == Outcome.REFUSED) {
      throw new Violation("REFUSED_WRITE", "it was committed: " + access);
    } else if (access.reportedVersion != KeyAccess.NO_VERSION
        && access.reportedVersion != version) {
      throw new Violation("WRITTEN_VALUES", "the reported version is wrong: " + access);
    } else if (version == KeyAccess.NO_VERSION
        && access.hasSucceeded()
        && !isReplacedBy(access, successor)) {
      throw new Violation("WRITTEN_VALUES", "the value was never committed: " + access);
    }
  }

  /** Of consecutive {@code SET}s of one key that have to wait, only the last is stored. */
  private static boolean isReplacedBy(KeyAccess write, @Nullable KeyAccess successor) {
    return successor != null
        && isPlainSet(write)
        && isPlainSet(successor)
        && successor.command.sentNanos < write.command.receivedNanos;
  }

  private static boolean isPlainSet(KeyAccess access) {
    return access.command.name.equals("SET") || access.command.name.equals("MSET");
  }

  private void resolveReadWithoutValue(KeyAccess read) {
    if (read.reportedVersion != KeyAccess.NO_VERSION) {
      long version =
          commits.findHighestVersion(
              read.keyIndex,
              commit -> commit.value() == null && commit.version() <= read.reportedVersion);
      read.setVersions(version, version);
      if (version != read.reportedVersion && !Versions.isPurgeBound(read.reportedVersion)) {
        throw new Violation("WRITTEN_VALUES", "no delete has the reported version: " + read);
      }
      return;
    }
    // The count of a delete precedes that command's own tombstone, if it has one.
    long endVersion =
        read.command.isWrite() && !hasReplacedWrite(read.command)
            ? commits.findHighestVersion(
                read.keyIndex,
                commit ->
                    commit.value() == null && commit.installedNanos() <= read.command.receivedNanos)
            : Long.MAX_VALUE;
    Predicate<Commit> isCandidate =
        commit ->
            (commit.value() != null) == read.present
                && commit.version() < endVersion
                && commit.installedNanos() <= read.command.receivedNanos;
    read.setVersions(
        read.present ? commits.findLowestVersion(read.keyIndex, isCandidate) : 0,
        commits.findHighestVersion(read.keyIndex, isCandidate));
    if (read.present && read.maxVersion == 0) {
      throw new Violation("WRITTEN_VALUES", "the key has had no value: " + read);
    }
  }

  private boolean hasReplacedWrite(Command command) {
    return replaced.stream().anyMatch(access -> !access.isRead() && access.command.equals(command));
  }

  private void resolveDelete(KeyAccess delete) {
    Predicate<Commit> isCandidate =
        commit ->
            commit.value() == null
                && commit.installedNanos() >= delete.command.sentNanos
                && commit.installedNanos() <= delete.command.receivedNanos
                && (delete.reportedVersion == KeyAccess.NO_VERSION
                    || delete.reportedVersion == commit.version());
    delete.setVersions(
        commits.findLowestVersion(delete.keyIndex, isCandidate),
        commits.findHighestVersion(delete.keyIndex, isCandidate));
    if (delete.maxVersion == 0) {
      throw new Violation("WRITTEN_VALUES", "the delete was never committed: " + delete);
    }
  }
}
