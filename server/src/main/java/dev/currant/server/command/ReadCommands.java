package dev.currant.server.command;

import dev.currant.core.api.DeferredAnswers;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.request.Dispatcher;
import dev.currant.server.request.LocalReplicaView;
import dev.currant.server.request.LocalShard;
import dev.currant.server.request.ReadFormat;
import dev.currant.server.request.ReadQuery;
import dev.currant.server.request.ReadRequest;
import dev.currant.server.request.RequestSettings;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.Confidence;
import dev.currant.server.resp.RespWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The read path. An item that is cached and passes the gate goes from the receive buffer to the
 * reply buffer without a lock or an allocation. Owned by one I/O thread.
 */
final class ReadCommands {
  private static final int PREFETCH_KEY_COUNT = 32;

  /**
   * A longer reply is charged while it is encoded, since all I/O threads may encode one at once.
   */
  private static final int MAX_UNCHARGED_REPLY_BYTES = 2 << 20;

  private final Arguments arguments;
  private final RespWriter writer;
  private final RequestSettings settings;
  private final Dispatcher dispatcher;
  private final ReadResult result = new ReadResult();
  private final ReadQuery query;
  private final ReplyRow row;
  private int reservedBytes;

  /** Reused until a {@link ReadRequest} takes it over. */
  private DeferredAnswers batchAnswers = new DeferredAnswers();

  ReadCommands(
      Arguments arguments, RespWriter writer, RequestSettings settings, Dispatcher dispatcher) {
    this.arguments = arguments;
    this.writer = writer;
    this.settings = settings;
    this.dispatcher = dispatcher;
    this.query = new ReadQuery(dispatcher);
    this.row = new ReplyRow(writer, query);
    result.row = row;
  }

  /** Reads the keys in a range of arguments; returns null if the writer has the whole reply. */
  @Nullable ReadRequest readKeys(
      ClientSession session, ReadFormat format, int firstIndex, int endIndex) {
    try {
      return encodeItems(session, format, firstIndex, endIndex);
    } finally {
      if (reservedBytes > 0) {
        session.connection.getReplies().releaseReservedBytes(reservedBytes);
        reservedBytes = 0;
      }
    }
  }

  private @Nullable ReadRequest encodeItems(
      ClientSession session, ReadFormat format, int firstIndex, int endIndex) {
    dispatcher.reads.prepareKeyRead(settings, format, session.readOnly);
    if (settings.recordsForwardedVersions()) {
      session.agedClock.prepareRead(settings);
    }
    if (settings.options.tokenless && dispatcher.reads.isPlainRead(settings, format)) {
      // An estimate can go backwards, and this command has no token.
      settings.refuseEstimates();
    }
    ReplyQueue replies = session.connection.getReplies();
    if (settings.options.acceptsUnprovenRow()) {
      replies.recordUnprovenRead();
    }
    LocalReplicaView replica =
        dispatcher.reads.defersToVoter(settings)
                || dispatcher.reads.prefersOtherCopy(settings)
                || (!settings.tagged && replies.hasBarrier())
            ? null
            : dispatcher.shard.getReadView(settings.options);
    RequestOptions options = dispatcher.shard.prepareOptions(settings);
    // One failed key discards the other answers of an MGET, and a forwarding node reads again if
    // MAXVALUE omits the value. A delayed command may have been sent before the newest stale read.
    options.renewsErrorBudget =
        (format == ReadFormat.CMGET || endIndex - firstIndex == 1)
            && settings.maxReplyValueBytes == RequestSettings.NO_MAX_VALUE
            && session.staleEstimateMark == dispatcher.shard.getStaleEstimateMark();
    batchAnswers.discardAnswers();
    options.deferredAnswers = batchAnswers;
    int start = writer.getSize();
    int existingKeyCount = 0;
    boolean readLocally = false;
    long commitClock = 0;
    boolean needsTime = false;
    ReadRequest request = null;
    format.writeHeader(writer, endIndex - firstIndex);
    boolean hasFieldNames = !format.hasMetadata() && endIndex < arguments.getCount();
    query.setCommand(
        format,
        hasFieldNames ? arguments.copyRange(endIndex, arguments.getCount()) : List.of(),
        settings);
    row.beginCommand(settings.maxReplyValueBytes);
    for (int index = firstIndex; index < endIndex; index++) {
      if (replica != null && endIndex - firstIndex > 1) {
        prefetchKeys(replica, index, firstIndex, endIndex);
      }
      byte[] buffer = arguments.getBuffer();
      int offset = arguments.getOffset(index);
      int length = KeyLimits.getKeyLength(arguments, index);
      int slot = Slots.computeSlot(buffer, offset, length);
      row.beginItem();
      if (replica != null
          && replica.slots().canRead(slot)
          && (settings.tagged || !session.keyOrder.containsKey(buffer, offset, length))
          && replica.reader().tryRead(buffer, offset, length, slot, options, result)) {
        readLocally = true;
        commitClock = Math.max(commitClock, result.commitClock);
        needsTime |= LocalShard.needsTime(result);
        existingKeyCount += row.valueLength == Row.NO_VALUE ? 0 : 1;
        writeItem(format, start, replies);
      } else {
        row.discardItem();
        if (request == null) {
          settings.refusesCacheMisses =
              session.connection.isMultiplexed() && dispatcher.reads.hasLongLoadWait(settings);
          request = new ReadRequest(replies, dispatcher, session.keyOrder, settings, query);
        }
        request.addKey(arguments.copyBytes(index), slot, writer.getSize() - start);
      }
    }
    if (replica != null && readLocally) {
      dispatcher.shard.mergeReadClock(settings, replica, commitClock, needsTime);
    }
    if (request == null) {
      format.writeTrailer(writer, existingKeyCount, settings.token);
      batchAnswers.commitAnswers();
    } else {
      batchAnswers.beginWait(dispatcher.shard::getStaleEstimateMark);
      batchAnswers = new DeferredAnswers();
      request.setEncodedItems(writer.removeBytes(start), readLocally, existingKeyCount, settings);
    }
    return request;
  }

  /** At the start of each group of keys, prefetches the group. */
  private void prefetchKeys(LocalReplicaView replica, int index, int firstIndex, int endIndex) {
    if ((index - firstIndex) % PREFETCH_KEY_COUNT == 0) {
      for (int next = index; next < Math.min(endIndex, index + PREFETCH_KEY_COUNT); next++) {
        replica
            .prefetcher()
            .addKey(arguments.getBuffer(), arguments.getOffset(next), arguments.getLength(next));
      }
      replica.prefetcher().prefetchRows();
    }
  }

  private void writeItem(ReadFormat format, int replyStart, ReplyQueue replies) {
    row.completeItem();
    if (format.hasMetadata()) {
      ReadFormat.writeMetadata(
          writer, row.version, Confidence.roundDown(result.confidence), result.path);
    }
    if (writer.getSize() - replyStart > ReadRequest.MAX_REPLY_BYTES) {
      throw new CommandException(ReadRequest.REPLY_LIMIT_ERROR);
    }
    int excessBytes = writer.getSize() - replyStart - MAX_UNCHARGED_REPLY_BYTES - reservedBytes;
    if (excessBytes > 0) {
      if (!replies.tryReserveBytes(excessBytes)) {
        throw new CommandException(ErrorCode.BUSY, "client_memory_mb has no room for the reply");
      }
      reservedBytes += excessBytes;
    }
  }
}
