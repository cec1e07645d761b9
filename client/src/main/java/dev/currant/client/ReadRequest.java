package dev.currant.client;

import dev.currant.client.cache.VersionTracker;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A CGET. */
final class ReadRequest extends SingleKeyRequest<ReadResult> {
  private static final byte[] CGET = RespWriter.encodeArguments("CGET");

  /** Whether the near cache may still answer this read. */
  final boolean isCacheMiss;

  /** Set while other misses may wait for this read; see {@link SharedMisses}. */
  @Nullable ByteBuffer sharedKey;

  ReadRequest(
      ShardRouter router,
      SessionTokens session,
      RequestOptions options,
      byte[] key,
      boolean isCacheMiss) {
    super(router, session, options, key, 0);
    this.isCacheMiss = isCacheMiss;
  }

  @Override
  void captureMinimumVersions(VersionTracker tracker) {
    minimumVersions = new long[] {tracker.getMinimumVersion(key)};
  }

  @Override
  boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return 2;
  }

  @Override
  void encodeCommand(RespWriter writer) {
    writer.writeEncoded(CGET);
    writer.writeArgument(key);
  }

  @Override
  @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(5);
    ReadResult answer = reader.readItem();
    if (!reachesMinimumVersion(0, answer)) {
      return ShardRouter.OLDER_VERSION_ERROR;
    }
    recordVersion(key, answer.getVersion(), answer.getValue(), readTrackedToken(reader));
    result = answer;
    return null;
  }
}
