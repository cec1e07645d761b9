package dev.currant.comparison.mix;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.comparison.workload.Dataset;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.support.caching.CacheAccessor;
import io.lettuce.core.support.caching.ClientSideCaching;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a replica through an unbounded map that Lettuce's client-side caching invalidates, and
 * writes to the primary. Lettuce's own frontend has only blocking single reads, so misses use
 * asynchronous {@code GET} and {@code MGET} instead. A write appends its version to the value.
 */
public final class CachingLettuceClient implements VersionedClient {
  private static final RedisCodec<String, byte[]> CODEC =
      RedisCodec.of(StringCodec.ASCII, ByteArrayCodec.INSTANCE);

  private final RedisClient client = RedisClient.create();
  private final ConcurrentMap<String, byte[]> cache = new ConcurrentHashMap<>();
  private final LongAdder hitCount = new LongAdder();
  private final RedisAsyncCommands<String, byte[]> replica;
  private final RedisAsyncCommands<String, byte[]> primary;
  private final Dataset dataset;
  private long lastVersion;

  /** Leaves an empty placeholder in the map, so that an invalidation can overtake the reply. */
  private final class Miss {
    final String key;
    final int pageIndex;
    private final byte[] placeholder = new byte[0];

    Miss(String key, int pageIndex) {
      this.key = key;
      this.pageIndex = pageIndex;
      cache.putIfAbsent(key, placeholder);
    }

    long fillCache(int keyIndex, byte @Nullable [] value) {
      long version = decodeVersion(keyIndex, value);
      cache.replace(key, placeholder, value);
      return version;
    }
  }

  public CachingLettuceClient(String replicaAddress, String primaryAddress, Dataset dataset) {
    StatefulRedisConnection<String, byte[]> connection = connectServer(replicaAddress);
    ClientSideCaching.enable(
        CacheAccessor.forMap(cache), connection, TrackingArgs.Builder.enabled());
    this.replica = connection.async();
    this.primary = connectServer(primaryAddress).async();
    this.dataset = dataset;
  }

  @Override
  public CompletionStage<Long> readVersion(int keyIndex) {
    String key = createKey(keyIndex);
    byte[] cachedValue = findValue(key);
    if (cachedValue != null) {
      return CompletableFuture.completedFuture(decodeVersion(keyIndex, cachedValue));
    }
    Miss miss = new Miss(key, 0);
    return replica.get(key).thenApply(value -> miss.fillCache(keyIndex, value));
  }

  @Override
  public CompletionStage<long[]> readVersions(int[] keyIndexes) {
    long[] versions = new long[keyIndexes.length];
    List<Miss> misses = new ArrayList<>();
    for (int index = 0; index < keyIndexes.length; index++) {
      String key = createKey(keyIndexes[index]);
      byte[] cachedValue = findValue(key);
      if (cachedValue == null) {
        misses.add(new Miss(key, index));
      } else {
        versions[index] = decodeVersion(keyIndexes[index], cachedValue);
      }
    }
    if (misses.isEmpty()) {
      return CompletableFuture.completedFuture(versions);
    }
    String[] keys = new String[misses.size()];
    Arrays.setAll(keys, index -> misses.get(index).key);
    return replica
        .mget(keys)
        .thenApply(
            values -> {
              for (int index = 0; index < keys.length; index++) {
                Miss miss = misses.get(index);
                byte[] value = values.get(index).getValueOrElse(null);
                versions[miss.pageIndex] = miss.fillCache(keyIndexes[miss.pageIndex], value);
              }
              return versions;
            });
  }

  @Override
  public synchronized CompletionStage<Long> writeVersion(int keyIndex) {
    long version = ++lastVersion;
    byte[] value = dataset.createValue(keyIndex);
    ByteBuffer buffer = ByteBuffer.allocate(value.length + Long.BYTES).put(value).putLong(version);
    return primary.set(createKey(keyIndex), buffer.array()).thenApply(_ -> version);
  }

  @Override
  public long getCacheHitCount() {
    return hitCount.sum();
  }

  @Override
  public void close() {
    client.close();
  }

  private StatefulRedisConnection<String, byte[]> connectServer(String address) {
    // Ends the writes that wait behind a cut link.
    return client.connect(CODEC, RedisURI.create("redis://" + address + "?timeout=2s"));
  }

  private byte @Nullable [] findValue(String key) {
    byte[] value = cache.get(key);
    if (value == null || value.length == 0) {
      return null;
    }
    hitCount.increment();
    return value;
  }

  /** Also checks the value. One that was loaded and never written has version 0. */
  private long decodeVersion(int keyIndex, byte @Nullable [] value) {
    int valueBytes = dataset.getValueBytes(keyIndex);
    if (value == null || value.length != valueBytes + Long.BYTES) {
      dataset.checkValue(keyIndex, value);
      return 0;
    }
    dataset.checkValue(keyIndex, value, 0, valueBytes);
    return ByteBuffer.wrap(value).getLong(valueBytes);
  }

  private static String createKey(int keyIndex) {
    return new String(Dataset.createKey(keyIndex), US_ASCII);
  }
}
