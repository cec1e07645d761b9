package dev.currant.client.internal.cache;

import dev.currant.client.ReadResult;
import dev.currant.protocol.ReadPath;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that other regions have returned while the local one answers by fallback, as when it
 * catches up after a cut. A later fallback of such a key must not go backwards, and would otherwise
 * wait for a round trip. Owned by the shard's I/O thread. See journal/fallback-reads.md.
 */
public final class RemoteAnswers {
  private static final long MAX_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES_PER_ROW = 200;

  /** The least recently used row comes first. Null unless the region falls back. */
  private @Nullable LinkedHashMap<ByteBuffer, ReadResult> answersByKey;

  private long sizeBytes;

  /** Records the path of an answer from the client's region. */
  public void recordLocalPath(ReadPath path) {
    if (path == ReadPath.FALLBACK && answersByKey == null) {
      answersByKey = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
      sizeBytes = 0;
    } else if (path == ReadPath.WATERMARK) {
      answersByKey = null;
    }
  }

  /** Returns whether the region falls back, so that remote answers are kept. */
  public boolean isRecording() {
    return answersByKey != null;
  }

  /**
   * Keeps {@code key}, which must not change, and a copy of {@code answer}. Its row must have no
   * deadline, since only a node can tell when that has passed.
   */
  public void recordRemoteAnswer(byte[] key, ReadResult answer) {
    if (answersByKey == null) {
      return;
    }
    ByteBuffer wrappedKey = ByteBuffer.wrap(key);
    ReadResult previous = answersByKey.get(wrappedKey);
    if (previous != null && previous.getVersion() >= answer.getVersion()) {
      return;
    }
    answersByKey.put(wrappedKey, copyRow(answer, answer));
    sizeBytes += measureRow(wrappedKey, answer);
    sizeBytes -= previous == null ? 0 : measureRow(wrappedKey, previous);
    Iterator<Map.Entry<ByteBuffer, ReadResult>> entries = answersByKey.entrySet().iterator();
    while (sizeBytes > MAX_BYTES) {
      Map.Entry<ByteBuffer, ReadResult> oldest = entries.next();
      sizeBytes -= measureRow(oldest.getKey(), oldest.getValue());
      entries.remove();
    }
  }

  /**
   * Returns a row of at least {@code minVersion} in place of {@code fallback}, or null. A newer
   * version is stale in no more cases, so it keeps the confidence.
   */
  public @Nullable ReadResult findNewerAnswer(byte[] key, long minVersion, ReadResult fallback) {
    ReadResult answer = answersByKey == null ? null : answersByKey.get(ByteBuffer.wrap(key));
    return answer == null || answer.getVersion() < minVersion ? null : copyRow(answer, fallback);
  }

  private static ReadResult copyRow(ReadResult row, ReadResult confidenceSource) {
    byte[] value = row.getStoredValue();
    return new ReadResult(
        value == null ? null : value.clone(),
        row.isHash(),
        row.getVersion(),
        confidenceSource.getConfidence(),
        confidenceSource.getPath());
  }

  private static int measureRow(ByteBuffer key, ReadResult row) {
    byte[] value = row.getStoredValue();
    return OVERHEAD_BYTES_PER_ROW + key.capacity() + (value == null ? 0 : value.length);
  }
}
