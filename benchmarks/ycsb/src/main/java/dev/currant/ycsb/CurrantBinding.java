package dev.currant.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.BatchResult;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.workloads.CoreWorkload;

/**
 * Stores each field of a record under a key of its own, since updating one field of a single value
 * would need an atomic read-modify-write. A hash tag keeps a record's keys in one shard, so reading
 * it takes one request. YCSB creates one instance per thread.
 */
public final class CurrantBinding extends DB {
  private @Nullable CurrantClient client;
  private RequestOptions options = RequestOptions.DEFAULT;
  private List<String> allFields = List.of();

  @Override
  public void init() throws DBException {
    Properties properties = getProperties();
    try {
      options =
          options
              .withConfidence(
                  Double.parseDouble(properties.getProperty("currant.confidence", "0.999")))
              .withDeadline(
                  Duration.ofMillis(
                      Long.parseLong(properties.getProperty("currant.deadline_ms", "1000"))));
      String prefix =
          properties.getProperty(
              CoreWorkload.FIELD_NAME_PREFIX, CoreWorkload.FIELD_NAME_PREFIX_DEFAULT);
      String fieldCount =
          properties.getProperty(
              CoreWorkload.FIELD_COUNT_PROPERTY, CoreWorkload.FIELD_COUNT_PROPERTY_DEFAULT);
      allFields =
          IntStream.range(0, Integer.parseInt(fieldCount))
              .mapToObj(index -> prefix + index)
              .toList();
      ClientConfig.Builder config = ClientConfig.createBuilder();
      Stream.of(properties.getProperty("currant.seeds", "127.0.0.1:7400").split(",", -1))
          .forEach(config::addSeed);
      if (properties.containsKey("currant.ca_file")) {
        config.setCaFile(Path.of(properties.getProperty("currant.ca_file")));
      }
      config.setAllowsPlaintextPassword(
          Boolean.parseBoolean(properties.getProperty("currant.no_tls")));
      client = CurrantClient.connect(config.build());
    } catch (IOException | IllegalArgumentException | CurrantException exception) {
      throw new DBException("check the currant.* properties: " + exception.getMessage(), exception);
    }
  }

  @Override
  public void cleanup() {
    getClient().close();
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    List<String> names = fields == null ? allFields : List.copyOf(fields);
    try {
      BatchResult batch =
          getClient()
              .getBatch(
                  names.stream().map(name -> createKey(table, key, name)).toArray(byte[][]::new),
                  options);
      for (int index = 0; index < names.size(); index++) {
        byte[] value = batch.getResult(index).getValue();
        if (value != null) {
          result.put(names.get(index), new ByteArrayByteIterator(value));
        }
      }
    } catch (CurrantException exception) {
      return createStatus(exception);
    }
    return result.isEmpty() ? Status.NOT_FOUND : Status.OK;
  }

  /** Keys are stored by slot, so there is no key order to scan in. */
  @Override
  @SuppressWarnings("NonApiType") // YCSB declares this signature.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return awaitWrites(
        values.entrySet().stream()
            .map(
                field ->
                    getClient()
                        .setAsync(
                            createKey(table, key, field.getKey()),
                            field.getValue().toArray(),
                            options)));
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  @Override
  public Status delete(String table, String key) {
    return awaitWrites(
        allFields.stream()
            .map(name -> getClient().deleteAsync(createKey(table, key, name), options)));
  }

  private CurrantClient getClient() {
    return Objects.requireNonNull(client, "init was not called");
  }

  private static Status awaitWrites(Stream<CompletableFuture<?>> writes) {
    try {
      CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)).join();
      return Status.OK;
    } catch (CompletionException exception) {
      return exception.getCause() instanceof CurrantException error
          ? createStatus(error)
          : Status.ERROR;
    }
  }

  /** YCSB counts outcomes by the status's name, which is thus the error code. */
  private static Status createStatus(CurrantException error) {
    return new Status(error.getCode().name(), error.getCode().name());
  }

  private static byte[] createKey(String table, String key, String field) {
    return (table + ":{" + key + "}:" + field).getBytes(UTF_8);
  }
}
