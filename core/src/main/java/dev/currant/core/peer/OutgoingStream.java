package dev.currant.core.peer;

import dev.currant.core.spi.EntryBatch;
import dev.currant.core.stream.Pacer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.StreamRecord;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The current stream to one peer, and its buffer limit. Owned by the replica thread. */
public final class OutgoingStream {
  private final LocalReplica local;
  private final Pacer pacer;
  private final BooleanSupplier peerAcceptsBatches;
  private @Nullable StreamSender sender;
  private long limitBytes;
  private int lastStreamId;

  OutgoingStream(LocalReplica local, Pacer pacer, BooleanSupplier peerAcceptsBatches) {
    this.local = local;
    this.pacer = pacer;
    this.peerAcceptsBatches = peerAcceptsBatches;
  }

  /** Starts a new stream with {@code head}, which does not count toward the buffer limit. */
  public void openStream(Iterable<StreamRecord> head, long startClock) {
    StreamIdentity identity =
        new StreamIdentity(++lastStreamId, local.isVoting(), local.isDiskComplete(), startClock);
    sender = new StreamSender(identity, pacer);
    appendUnlimited(head);
  }

  public void closeStream() {
    sender = null;
  }

  /** Appends to the open stream, whose buffer limit then counts from the end of {@code records}. */
  public void appendUnlimited(Iterable<? extends StreamRecord> records) {
    if (sender != null) {
      for (StreamRecord record : records) {
        encodeRecord(record, sender);
      }
      limitBytes = sender.getBufferedBytes() + local.config.streamBufferBytes();
    }
  }

  /** Appends to the open stream. A peer that is too far behind loses it, and must catch up. */
  void appendRecord(StreamRecord record) {
    if (sender != null) {
      encodeRecord(record, sender);
      if (sender.getBufferedBytes() > limitBytes) {
        closeStream();
      }
    }
  }

  @Nullable StreamSender getSender() {
    return sender;
  }

  private void encodeRecord(StreamRecord record, StreamSender target) {
    if (record instanceof EntryRecord vote
        && vote.payload() instanceof EntryBatch batch
        && !peerAcceptsBatches.getAsBoolean()) {
      batch.getEntries().forEach(row -> target.appendRecord(vote.describeRow(row)));
    } else {
      target.appendRecord(record);
    }
  }
}
