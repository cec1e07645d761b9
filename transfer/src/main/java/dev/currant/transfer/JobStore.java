package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import dev.currant.client.ReadResult;
import dev.currant.protocol.JobKeys;
import dev.currant.protocol.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps the records of unfinished jobs in the cluster, as JSON under {@link JobKeys}. A job has one
 * row with its {@link Checkpoint}, and <em>index rows</em> that list its {@link JobInput} under
 * each of its names. An index row exists only while the checkpoint does, unless a shard has lost
 * that.
 */
final class JobStore {
  /**
   * Each index row has a copy in this many evenly spaced slots, so that a job is still found after
   * one shard has lost its rows. The slots do not depend on the slot map, which can change.
   */
  private static final int INDEX_COPY_COUNT = 8;

  static final List<Integer> INDEX_SLOTS =
      IntStream.range(0, INDEX_COPY_COUNT)
          .mapToObj(index -> index * (Slots.SLOT_COUNT / INDEX_COPY_COUNT))
          .toList();

  private static final List<String> INDEX_HASH_TAGS =
      INDEX_SLOTS.stream().map(JobStore::findHashTag).toList();

  private static final String IGNORED_LOSSES_NAME = "ignored-losses";

  private final JsonMapper mapper = new JsonMapper();
  private final TransferRuntime runtime;
  private final String namespace;
  private final CurrantClient client;
  private final ClusterReader reader;
  private final CallRetrier retrier;

  JobStore(CurrantClient client, TransferRuntime runtime, String userName) {
    this.namespace = JobKeys.formatNamespace(userName);
    this.client = client;
    this.runtime = runtime;
    this.reader = new ClusterReader(client, runtime);
    this.retrier = new CallRetrier(runtime);
  }

  /** Returns the jobs that share a name with {@code input}, in the order of its names. */
  List<JobInput> findJobs(JobInput input) throws IOException, InterruptedException {
    return reader.readRowsByQuorum(listIndexKeys(input)).stream()
        .flatMap(row -> parseJobs(row.getValue()).stream())
        .distinct()
        .toList();
  }

  CheckpointRow createCheckpointRow(JobInput job) {
    return new CheckpointRow(client, runtime, createCheckpointKey(job));
  }

  /** Lists {@code job} under each of its names, and removes {@code formerJobs} from those. */
  void writeIndexRows(JobInput job, List<JobInput> formerJobs)
      throws IOException, InterruptedException {
    updateIndexRows(
        job,
        jobs -> Stream.concat(Stream.of(job), jobs.filter(other -> !formerJobs.contains(other))));
  }

  /** Deletes the rows of {@code job}, except for a checkpoint that {@code successor} now uses. */
  void deleteJob(JobInput job, @Nullable JobInput successor)
      throws IOException, InterruptedException {
    updateIndexRows(job, jobs -> jobs.filter(other -> !other.equals(job)));
    if (successor == null || !getCheckpointName(job).equals(getCheckpointName(successor))) {
      writeRows(List.of(createCheckpointKey(job)), null);
    }
  }

  /** Returns the generations of {@link #writeIgnoredLosses} that any copy still lists. */
  List<String> readIgnoredLosses() throws IOException, InterruptedException {
    return reader.readRowsByQuorum(listCopyKeys(IGNORED_LOSSES_NAME)).stream()
        .map(ReadResult::getValue)
        .filter(Objects::nonNull)
        .flatMap(value -> Stream.of(mapper.readValue(value, String[].class)))
        .toList();
  }

  /** Records that the operator has given up the jobs from before these generations. */
  void writeIgnoredLosses(List<String> generations) throws IOException, InterruptedException {
    writeRows(listCopyKeys(IGNORED_LOSSES_NAME), mapper.writeValueAsBytes(generations));
  }

  private void updateIndexRows(JobInput job, UnaryOperator<Stream<JobInput>> update)
      throws IOException, InterruptedException {
    List<byte[]> keys = listIndexKeys(job);
    List<ReadResult> rows = reader.readRowsByQuorum(keys);
    Map<List<JobInput>, List<byte[]>> keysByJobs = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      List<JobInput> oldJobs = parseJobs(rows.get(index).getValue());
      List<JobInput> newJobs = update.apply(oldJobs.stream()).distinct().toList();
      if (!newJobs.equals(oldJobs)) {
        keysByJobs.computeIfAbsent(newJobs, _ -> new ArrayList<>()).add(keys.get(index));
      }
    }
    for (var entry : keysByJobs.entrySet()) {
      writeRows(
          entry.getValue(),
          entry.getKey().isEmpty() ? null : mapper.writeValueAsBytes(entry.getKey()));
    }
  }

  private List<JobInput> parseJobs(byte @Nullable [] value) {
    return value == null ? List.of() : List.of(mapper.readValue(value, JobInput[].class));
  }

  /**
   * A null {@code value} deletes the keys. Repeating a write after {@code UNKNOWN} is safe: only
   * this client writes the keys, and its earlier attempt never replaces a later write of its own.
   */
  private void writeRows(List<byte[]> keys, byte @Nullable [] value)
      throws IOException, InterruptedException {
    retrier.retryAsyncCall(
        "a write of the job record",
        () ->
            CompletableFuture.allOf(
                keys.stream()
                    .map(key -> writeRowAsync(key, value))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> writeRowAsync(byte[] key, byte @Nullable [] value) {
    return value == null
        ? client.deleteAsync(key, ClusterReader.OPTIONS)
        : client.setAsync(key, value, ClusterReader.OPTIONS);
  }

  private static String getCheckpointName(JobInput job) {
    return JobKeys.CHECKPOINT_NAME_PREFIX + job.listJobNames().getFirst();
  }

  private byte[] createCheckpointKey(JobInput job) {
    return JobKeys.createKey(namespace + getCheckpointName(job));
  }

  private List<byte[]> listIndexKeys(JobInput job) {
    return job.listJobNames().stream().flatMap(name -> listCopyKeys(name).stream()).toList();
  }

  private List<byte[]> listCopyKeys(String name) {
    return INDEX_HASH_TAGS.stream().map(tag -> JobKeys.createKey(namespace + tag + name)).toList();
  }

  private static String findHashTag(int slot) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "{" + number + "}")
        .filter(tag -> Slots.computeSlot(JobKeys.createKey(tag)) == slot)
        .findFirst()
        .orElseThrow();
  }
}
