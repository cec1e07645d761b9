package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A CGET. */
public final class ReadRequest extends SingleKeyRequest<ReadResult> {
  private static final byte[] CGET = RespEncoder.encodeArguments("CGET");

  private final boolean isCacheMiss;

  /** Set while other misses may wait for this read; see {@code SharedMisses}. */
  public @Nullable List<ReadRequest> waitingReads;

  /** When {@link #waitingReads} was set. */
  public long sharedNanos;

  public ReadRequest(
      Owner owner, SessionTokens session, RequestOptions options, byte[] key, boolean isCacheMiss) {
    super(owner, session, options, key, 0);
    this.isCacheMiss = isCacheMiss;
    enableFallback();
  }

  @Override
  public Operation getOperation() {
    return Operation.READ;
  }

  @Override
  public void captureMinimumVersions(VersionTracker tracker) {
    fetchesDeadlines = getShard().remoteAnswers.isRecording();
    minimumVersions = new long[] {tracker.getMinimumVersion(key)};
  }

  @Override
  public boolean isCacheMiss() {
    return isCacheMiss;
  }

  @Override
  public boolean takeCachedResults(Function<byte[], @Nullable ReadResult> cache) {
    result = cache.apply(key);
    return result != null;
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
    return 2 + ReadOptionEncoder.countAttributeArguments(options, fetchesDeadlines);
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(CGET);
    writer.writeBulk(key);
    ReadOptionEncoder.encodeAttributeOptions(options, fetchesDeadlines, writer);
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(5);
    ReadResult answer = readAnswer(reader);
    if (!reachesMinimumVersion(0, answer)) {
      ReadResult newer = findNewerAnswer(0, key, answer);
      if (newer == null) {
        return OLDER_VERSION_ERROR;
      }
      result = newer;
      return null;
    }
    recordAnswer(key, answer, readTrackedToken(reader));
    result = answer;
    return null;
  }
}
