package dev.currant.client.internal.request;

import dev.currant.client.BatchResult;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.LeaseRequest;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.resp.ReplyElements;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CMGET for the keys of a batch that belong to one shard. */
public final class MultiGetRequest extends Request {
  private static final byte[] CMGET = RespEncoder.encodeArguments("CMGET");
  private static final int[] NO_KEY_INDEXES = {};

  /** Values of equal size that total under 256 MiB need only one split for replies of 32 MiB. */
  private static final int SPLIT_FACTOR = 10;

  private static final int SMALL_REPLY_BYTES = 1 << 20;

  /** The state that a batch's requests share. Each item's outcome has one writing thread. */
  public static final class Batch {
    public final CallFuture<BatchResult> future;
    private final byte[][] keys;
    private final Object[] outcomes;
    private final AtomicInteger missingItemCount;

    public Batch(int keyCount, @Nullable Executor callbackExecutor) {
      this.future = new CallFuture<>(callbackExecutor);
      this.keys = new byte[keyCount][];
      this.outcomes = new Object[keyCount];
      this.missingItemCount = new AtomicInteger(keyCount);
    }

    /** Copies a key to request: the caller may complete the future, and then reuse its arrays. */
    public void copyKey(int keyIndex, byte[] key) {
      keys[keyIndex] = key.clone();
    }

    /** Finishes the items at {@code keyIndexes}; those without an outcome get {@code error}. */
    void finishItems(int[] keyIndexes, @Nullable CurrantException error) {
      for (int keyIndex : keyIndexes) {
        if (error != null && outcomes[keyIndex] == null) {
          outcomes[keyIndex] = error;
        }
      }
      if (missingItemCount.addAndGet(-keyIndexes.length) == 0) {
        future.dispatchCompletion(this::completeFuture);
      }
    }

    /** Sets the outcome of an item that needs no request. The caller must count it as finished. */
    public void setOutcome(int keyIndex, Object outcome) {
      outcomes[keyIndex] = outcome;
    }

    /** For the caller's thread, before it returns the future. */
    public void countFinishedItems(int itemCount) {
      if (missingItemCount.addAndGet(-itemCount) == 0) {
        completeFuture();
      }
    }

    private void completeFuture() {
      future.complete(new BatchResult(outcomes));
    }

    private int countKeyBytes(int[] keyIndexes) {
      int byteCount = 0;
      for (int keyIndex : keyIndexes) {
        byteCount += keys[keyIndex].length;
      }
      return byteCount;
    }
  }

  private final Batch batch;
  private int[] keyIndexes;

  /** The keys of further requests, once a reply has exceeded the node's size limit. */
  private int[] deferredKeyIndexes = NO_KEY_INDEXES;

  public MultiGetRequest(
      Owner owner, SessionTokens session, RequestOptions options, Batch batch, int[] keyIndexes) {
    super(owner, session, options, batch.countKeyBytes(keyIndexes));
    this.batch = batch;
    this.keyIndexes = keyIndexes;
    enableFallback();
  }

  @Override
  public Operation getOperation() {
    return Operation.READ;
  }

  @Override
  public CallFuture<?> getFuture() {
    return batch.future;
  }

  @Override
  public void captureMinimumVersions(VersionTracker tracker) {
    fetchesDeadlines = getShard().remoteAnswers.isRecording();
    long[] versions = new long[keyIndexes.length];
    Arrays.setAll(versions, index -> tracker.getMinimumVersion(batch.keys[keyIndexes[index]]));
    minimumVersions = versions;
  }

  @Override
  public boolean isCacheMiss() {
    return true;
  }

  @Override
  public boolean takeCachedResults(Function<byte[], @Nullable ReadResult> cache) {
    long[] versions = Objects.requireNonNull(minimumVersions);
    int[] missedKeyIndexes = new int[keyIndexes.length];
    long[] missedVersions = new long[keyIndexes.length];
    int missCount = 0;
    for (int index = 0; index < keyIndexes.length; index++) {
      int keyIndex = keyIndexes[index];
      if (batch.outcomes[keyIndex] != null) {
        continue;
      }
      ReadResult hit = cache.apply(batch.keys[keyIndex]);
      if (hit != null) {
        batch.outcomes[keyIndex] = hit;
      } else {
        missedVersions[missCount] = versions[index];
        missedKeyIndexes[missCount++] = keyIndex;
      }
    }
    // The reply to a sent attempt has an item for each key.
    if (missCount > 0 && sentMask == 0) {
      minimumVersions = missedVersions;
      batch.missingItemCount.addAndGet(missCount - keyIndexes.length);
      keyIndexes = Arrays.copyOf(missedKeyIndexes, missCount);
    }
    return missCount == 0;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  public boolean expectsImmediateReply() {
    return !options.isQuorum();
  }

  @Override
  int getArgumentCount() {
    return 2
        + keyIndexes.length
        + ReadOptionEncoder.countAttributeArguments(options, fetchesDeadlines);
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(CMGET);
    writer.writeBulkNumber(keyIndexes.length);
    for (int keyIndex : keyIndexes) {
      writer.writeBulk(batch.keys[keyIndex]);
    }
    ReadOptionEncoder.encodeAttributeOptions(options, fetchesDeadlines, writer);
  }

  /** Keeps each item's first outcome. A refused item stays open for another replica to answer. */
  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(2);
    reader.expectArray(keyIndexes.length);
    Object[] items = new Object[keyIndexes.length];
    boolean hasNewResult = false;
    for (int index = 0; index < items.length; index++) {
      CurrantException error = ReplyElements.pollError(reader);
      if (error == null) {
        reader.expectArray(4);
        hasNewResult |= batch.outcomes[keyIndexes[index]] == null;
      }
      items[index] = error == null ? readAnswer(reader) : error;
    }
    LeaseRequest precedingRequest = hasNewResult ? readTrackedToken(reader) : null;
    CurrantException refusal = null;
    for (int index = 0; index < items.length; index++) {
      if (batch.outcomes[keyIndexes[index]] != null) {
        continue;
      }
      if (items[index] instanceof CurrantException error
          && (error.getCode() != ErrorCode.ERR || exceedsReplyLimit(error))) {
        refusal = refusal == null ? error : refusal;
      } else if (items[index] instanceof ReadResult answer
          && !reachesMinimumVersion(index, answer)) {
        ReadResult newer = findNewerAnswer(index, batch.keys[keyIndexes[index]], answer);
        if (newer == null) {
          refusal = OLDER_VERSION_ERROR;
        } else {
          batch.outcomes[keyIndexes[index]] = newer;
        }
      } else {
        if (items[index] instanceof ReadResult answer) {
          recordAnswer(batch.keys[keyIndexes[index]], answer, precedingRequest);
        }
        batch.outcomes[keyIndexes[index]] = items[index];
      }
    }
    return refusal;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    if (error != null && exceedsReplyLimit(error) && keyIndexes.length > 1) {
      int[] answeredKeyIndexes =
          Arrays.stream(keyIndexes).filter(index -> batch.outcomes[index] != null).toArray();
      int[] openKeyIndexes =
          IntStream.concat(
                  Arrays.stream(keyIndexes).filter(index -> batch.outcomes[index] == null),
                  Arrays.stream(deferredKeyIndexes))
              .toArray();
      batch.finishItems(answeredKeyIndexes, null);
      if (openKeyIndexes.length > 0) {
        requestKeys(openKeyIndexes, Math.max(1, keyIndexes.length / SPLIT_FACTOR));
      }
      return;
    }
    batch.finishItems(keyIndexes, error);
    if (deferredKeyIndexes.length == 0) {
      return;
    }
    if (error != null && replyingBit == 0) {
      batch.finishItems(deferredKeyIndexes, error);
    } else {
      requestKeys(deferredKeyIndexes, computeNextKeyCount());
    }
  }

  /** A few large values must not make the requests for all later keys small. */
  private int computeNextKeyCount() {
    long valueBytes = 0;
    for (int keyIndex : keyIndexes) {
      if (batch.outcomes[keyIndex] instanceof ReadResult result
          && result.getStoredValue() != null) {
        valueBytes += result.getStoredValue().length;
      }
    }
    return keyIndexes.length * (valueBytes < SMALL_REPLY_BYTES ? SPLIT_FACTOR : 1);
  }

  private static boolean exceedsReplyLimit(CurrantException error) {
    return error.getReason() == ErrorReason.REPLY_TOO_LARGE;
  }

  /** Requests {@code maxKeyCount} keys at a time, which bounds the node's memory for replies. */
  private void requestKeys(int[] openKeyIndexes, int maxKeyCount) {
    Duration timeout = Duration.ofNanos(deadlineNanos - getShard().clock.getNanos());
    if (timeout.toMillis() < 1 || isCancelled()) {
      batch.finishItems(
          openKeyIndexes,
          CurrantException.createForCode(
              ErrorCode.DEADLINE, "the deadline passed before all values of the batch were read"));
      return;
    }
    int keyCount = Math.min(maxKeyCount, openKeyIndexes.length);
    MultiGetRequest request =
        new MultiGetRequest(
            owner,
            session,
            options.withDeadline(timeout),
            batch,
            Arrays.copyOf(openKeyIndexes, keyCount));
    request.deferredKeyIndexes =
        Arrays.copyOfRange(openKeyIndexes, keyCount, openKeyIndexes.length);
    request.routes = routes;
    owner.submitRequest(request);
  }
}
