package dev.currant.simulation.resp;

import dev.currant.core.spi.Entry;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.storage.KeySpace;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every row that any replica has installed. It gives the checks the versions of plain writes. */
public final class CommitLog {
  /** {@code value} is null for a delete. {@code installedNanos} is that of the first replica. */
  public record Commit(long version, @Nullable String value, long installedNanos) {}

  private final SimulationContext context;
  private final List<TreeMap<Long, Commit>> commitsByKey;
  private final Map<String, Long> versionsByValue = new HashMap<>();

  public CommitLog(SimulationContext context, int keyCount) {
    this.context = context;
    this.commitsByKey = Stream.generate(TreeMap<Long, Commit>::new).limit(keyCount).toList();
  }

  /** Each write has a value of its own, so a value with two versions was written twice. */
  public void recordInstall(Entry row) {
    byte[] bytes = row.getValue();
    TreeMap<Long, Commit> commits = commitsByKey.get(KeySpace.decodeKeyIndex(row.getKey()));
    if (commits.containsKey(row.getVersion())) {
      return;
    }
    String value = bytes == null ? null : new String(bytes, StandardCharsets.ISO_8859_1);
    commits.put(row.getVersion(), new Commit(row.getVersion(), value, context.getNowNanos()));
    if (value != null && versionsByValue.put(value, row.getVersion()) != null) {
      throw new Violation("REPEATED_WRITE", "value " + value.strip() + " was committed twice");
    }
  }

  /** Returns {@link KeyAccess#NO_VERSION} unless {@code value} was committed under that key. */
  public long findVersion(int keyIndex, String value) {
    long version = versionsByValue.getOrDefault(value, KeyAccess.NO_VERSION);
    Commit commit = commitsByKey.get(keyIndex).get(version);
    return commit != null && value.equals(commit.value) ? version : KeyAccess.NO_VERSION;
  }

  /** Returns 0 if no commit of the key passes {@code filter}. */
  public long findHighestVersion(int keyIndex, Predicate<Commit> filter) {
    return findFirstVersion(commitsByKey.get(keyIndex).descendingMap().values(), filter);
  }

  /** Returns 0 if no commit of the key passes {@code filter}. */
  long findLowestVersion(int keyIndex, Predicate<Commit> filter) {
    return findFirstVersion(commitsByKey.get(keyIndex).values(), filter);
  }

  private static long findFirstVersion(Collection<Commit> commits, Predicate<Commit> filter) {
    for (Commit commit : commits) {
      if (filter.test(commit)) {
        return commit.version;
      }
    }
    return 0;
  }
}
