package dev.currant.core.peer;

import dev.currant.core.stream.Pacer;
import dev.currant.core.stream.StreamSender;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.StreamRecord;
import org.jspecify.annotations.Nullable;

/** The current stream to one peer, and its buffer limit. Owned by the replica thread. */
public final class OutgoingStream {
  private final LocalReplica local;
  private final Pacer pacer;

  private @Nullable StreamSender sender;
  private long limitBytes;
  private int lastStreamId;

  OutgoingStream(LocalReplica local, Pacer pacer) {
    this.local = local;
    this.pacer = pacer;
  }

  /** Starts a new stream with {@code head}, which does not count toward the buffer limit. */
  public void openStream(Iterable<StreamRecord> head, long startClock) {
    StreamIdentity identity =
        new StreamIdentity(
            ++lastStreamId,
            local.isVoting(),
            local.isDiskComplete(),
            local.isDiskEmpty(),
            local.hasShardData(),
            startClock);
    sender = new StreamSender(identity, pacer, local.blockCompressor);
    appendUnlimited(head);
  }

  public void closeStream() {
    sender = null;
  }

  /** Appends to the open stream, whose buffer limit then counts from the end of {@code records}. */
  public void appendUnlimited(Iterable<? extends StreamRecord> records) {
    if (sender != null) {
      for (StreamRecord record : records) {
        sender.appendRecord(record);
      }
      limitBytes = sender.getBufferedBytes() + local.config.streamBufferBytes();
    }
  }

  /** Appends to the open stream. A peer that is too far behind loses it, and must catch up. */
  void appendRecord(StreamRecord record) {
    if (sender != null) {
      sender.appendRecord(record);
      if (sender.getBufferedBytes() > limitBytes) {
        closeStream();
      }
    }
  }

  @Nullable StreamSender getSender() {
    return sender;
  }
}
