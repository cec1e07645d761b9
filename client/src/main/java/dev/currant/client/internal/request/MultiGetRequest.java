package dev.currant.client.internal.request;

import dev.currant.client.BatchResult;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.LeaseRequest;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.resp.RespReader;
import dev.currant.client.internal.resp.RespWriter;
import dev.currant.client.internal.routing.ShardRouter;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.ErrorCode;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A CMGET for the keys of a batch that belong to one shard. */
public final class MultiGetRequest extends Request {
  private static final byte[] CMGET = RespWriter.encodeArguments("CMGET");

  /** The state that a batch's requests share. Each item's outcome has one writing thread. */
  public static final class Batch {
    public final CallFuture<BatchResult> future = new CallFuture<>();
    private final byte[][] keys;
    private final Object[] outcomes;
    private final AtomicInteger missingItemCount;

    public Batch(byte[][] keys) {
      this.keys = keys;
      this.outcomes = new Object[keys.length];
      this.missingItemCount = new AtomicInteger(keys.length);
    }

    /** Finishes the items at {@code keyIndexes}; those without an outcome get {@code error}. */
    void finishItems(int[] keyIndexes, @Nullable CurrantException error) {
      for (int keyIndex : keyIndexes) {
        if (error != null && outcomes[keyIndex] == null) {
          outcomes[keyIndex] = error;
        }
      }
      countFinishedItems(keyIndexes.length);
    }

    /** Sets the outcome of an item that needs no request. The caller must count it as finished. */
    public void setOutcome(int keyIndex, Object outcome) {
      outcomes[keyIndex] = outcome;
    }

    public void countFinishedItems(int itemCount) {
      if (missingItemCount.addAndGet(-itemCount) == 0) {
        future.complete(new BatchResult(outcomes));
      }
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
  private final int[] keyIndexes;

  public MultiGetRequest(
      ShardRouter router,
      SessionTokens session,
      RequestOptions options,
      Batch batch,
      int[] keyIndexes) {
    super(router, session, options, batch.countKeyBytes(keyIndexes));
    this.batch = batch;
    this.keyIndexes = keyIndexes;
  }

  @Override
  public CallFuture<?> getFuture() {
    return batch.future;
  }

  @Override
  public void captureMinimumVersions(VersionTracker tracker) {
    long[] versions = new long[keyIndexes.length];
    Arrays.setAll(versions, index -> tracker.getMinimumVersion(batch.keys[keyIndexes[index]]));
    minimumVersions = versions;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return 2 + keyIndexes.length;
  }

  @Override
  void encodeCommand(RespWriter writer) {
    writer.writeEncoded(CMGET);
    writer.writeArgument(keyIndexes.length);
    for (int keyIndex : keyIndexes) {
      writer.writeArgument(batch.keys[keyIndex]);
    }
  }

  /** Keeps each item's first outcome. A refused item stays open for another replica to answer. */
  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(2);
    reader.expectArray(keyIndexes.length);
    Object[] items = new Object[keyIndexes.length];
    boolean hasNewResult = false;
    for (int index = 0; index < items.length; index++) {
      CurrantException error = reader.pollError();
      if (error == null) {
        reader.expectArray(4);
        hasNewResult |= batch.outcomes[keyIndexes[index]] == null;
      }
      items[index] = error == null ? reader.readItem() : error;
    }
    LeaseRequest precedingRequest = hasNewResult ? readTrackedToken(reader) : null;
    CurrantException refusal = null;
    for (int index = 0; index < items.length; index++) {
      if (batch.outcomes[keyIndexes[index]] != null) {
        continue;
      }
      if (items[index] instanceof CurrantException error && error.getCode() != ErrorCode.ERR) {
        refusal = refusal == null ? error : refusal;
      } else if (items[index] instanceof ReadResult answer
          && !reachesMinimumVersion(index, answer)) {
        refusal = ShardRouter.OLDER_VERSION_ERROR;
      } else {
        if (items[index] instanceof ReadResult answer) {
          recordVersion(
              batch.keys[keyIndexes[index]],
              answer.getVersion(),
              answer.getValue(),
              precedingRequest);
        }
        batch.outcomes[keyIndexes[index]] = items[index];
      }
    }
    return refusal;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    batch.finishItems(keyIndexes, error);
  }
}
