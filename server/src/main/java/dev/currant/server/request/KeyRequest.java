package dev.currant.server.request;

import dev.currant.core.api.WaitReason;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.WriteFence;
import dev.currant.server.io.AbandonmentDetector;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.metrics.RequestSample;
import dev.currant.server.metrics.RequestWait;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A command that waits for operations on keys. Owned by the connection's I/O thread. */
abstract class KeyRequest extends PendingReply {
  private static final int OVERHEAD_BYTES = 256;

  final RequestSettings settings;
  private final AbandonmentDetector abandonmentDetector;
  private final long inputSequence;

  /**
   * See {@link AbandonmentDetector#getInputWaitNanos}. With {@code BEFORE}, it is {@code WAITED}.
   */
  final long inputWaitNanos;

  final List<Operation> operations = new ArrayList<>(1);

  private final Dispatcher dispatcher;
  final KeyOrder connectionOrder;
  private final Map<Long, KeyRequest> requestsByWriteId;
  private int unfinishedCount;
  private @Nullable RequestWait longestWait;
  private long lastWaitEndNanos = Times.DISTANT_PAST;
  volatile boolean cancelled;

  KeyRequest(ReplyQueue queue, Dispatcher dispatcher, KeyOrder order, RequestSettings settings) {
    super(queue);
    this.dispatcher = dispatcher;
    this.settings = settings.copySettings();
    this.abandonmentDetector = order.abandonmentDetector;
    this.inputSequence = abandonmentDetector.getInputSequence();
    this.inputWaitNanos =
        hasBeforeClock() ? settings.waitedNanos : abandonmentDetector.getInputWaitNanos();
    this.connectionOrder = order;
    this.requestsByWriteId = order.requestsByWriteId;
  }

  /** Returns whether {@link #wasAbandoned} can become true. */
  final boolean canBeAbandoned() {
    return !hasBeforeClock() || settings.writeId != RequestSettings.NO_WRITE_ID;
  }

  /** Returns whether the client may have written the keys again elsewhere. Thread-safe. */
  final boolean wasAbandoned() {
    return cancelled
        || (canBeAbandoned()
            && (abandonmentDetector.wasAbandoned(inputSequence) || hasLostForwarder()));
  }

  /** As {@link #wasAbandoned}, but also asks the kernel. */
  final boolean isAbandoned(long nowNanos) {
    return cancelled
        || (canBeAbandoned()
            && (abandonmentDetector.isAbandoned(inputSequence, nowNanos) || hasLostForwarder()));
  }

  /** A forwarding node never half-closes, and its {@code BEFORE} ends with its process. */
  private boolean hasLostForwarder() {
    return settings.writeId != RequestSettings.NO_WRITE_ID && abandonmentDetector.hasInputEnded();
  }

  /** With {@code BEFORE}, the client itself orders its later writes after this one. */
  final boolean hasBeforeClock() {
    return settings.options.beforeClock != WriteFence.NO_BEFORE_CLOCK
        && !settings.hasImplicitBefore;
  }

  /** Returns true if all operations are writes whose versions the reply does not show. */
  abstract boolean isPlainSet();

  /** Returns true if the operations may join a {@link WriteRun}. */
  boolean hidesVersions() {
    return false;
  }

  /** Returns true if the request's operations on one key must run in order even if tagged. */
  abstract boolean needsOrder();

  /** Returns true if {@code operation} stays unfinished, and will be completed again. */
  boolean deferOutcome(Operation operation, Outcome outcome) {
    return false;
  }

  /** Returns the outcome to keep: {@code outcome}, or a failure if it does not fit in memory. */
  Outcome admitOutcome(Outcome outcome, int preallocatedBytes) {
    return outcome;
  }

  /** Returns the error that the reply has for {@code outcome}, which may be no failure. */
  @Nullable ErrorCode findReplyError(Outcome outcome) {
    return outcome.errorCode;
  }

  /** Returns whether the reply shows the values that were read, not only their lengths. */
  final boolean needsValues() {
    return settings.options.maxValueBytes > 0;
  }

  /** Ends the current wait of {@code operation}, and begins one for {@code nextReason}. */
  final void beginWait(Operation operation, WaitReason nextReason, long nowNanos) {
    long durationNanos = nowNanos - Math.max(getQueuedNanos(), operation.waitStartNanos);
    if (longestWait == null || durationNanos > longestWait.durationNanos()) {
      longestWait = new RequestWait(operation.waitReason, operation.key, durationNanos);
    }
    operation.waitReason = nextReason;
    operation.waitStartNanos = nowNanos;
    lastWaitEndNanos = nowNanos;
  }

  /** As the other overload, at the current time. */
  void beginWait(Operation operation, WaitReason nextReason) {
    beginWait(operation, nextReason, dispatcher.getClock().getMonotonicNanos());
  }

  @Override
  public final RequestWait findLongestWait(long nowNanos) {
    long replyWaitNanos = nowNanos - Math.max(getQueuedNanos(), lastWaitEndNanos);
    return longestWait != null && longestWait.durationNanos() >= replyWaitNanos
        ? longestWait
        : new RequestWait(WaitReason.EARLIER_REPLY, new byte[0], replyWaitNanos);
  }

  final void finishOperation() {
    if (--unfinishedCount == 0) {
      requestsByWriteId.remove(settings.writeId, this);
      for (Operation operation : operations) {
        if (operation.relayBatch != null) {
          dispatcher.writes.relayedWrites.endWrite(operation.relayBatch);
        }
      }
      RequestSample sample = getSample();
      if (sample != null) {
        recordSample(sample);
      }
      completeReply();
    }
  }

  private void recordSample(RequestSample sample) {
    ErrorCode errorCode = null;
    for (Operation operation : operations) {
      if (operation.refused) {
        sample.recordRefusedKey(operation.key);
      }
      if (errorCode == null && operation.outcome != null) {
        errorCode = findReplyError(operation.outcome);
      }
    }
    // Every write waits for its votes, and would hide the reads.
    if (isRead() && longestWait != null) {
      sample.recordWait(longestWait);
    }
    sample.recordCompletion(errorCode);
  }

  @Override
  public final List<byte[]> getKeys() {
    // A delete that reports a count has a read before each write.
    int operationsPerKey =
        !operations.isEmpty() && operations.getLast().precondition != null ? 2 : 1;
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return operations.get(index * operationsPerKey).key;
      }

      @Override
      public int size() {
        return operations.size() / operationsPerKey;
      }
    };
  }

  @Override
  protected long getSizeBytes() {
    long sizeBytes = OVERHEAD_BYTES;
    for (Operation operation : operations) {
      sizeBytes += operation.getSizeBytes();
    }
    return sizeBytes;
  }

  @Override
  protected final void startRequest() {
    unfinishedCount = operations.size();
    if (settings.writeId != RequestSettings.NO_WRITE_ID) {
      requestsByWriteId.put(settings.writeId, this);
    }
    startOperations();
  }

  @Override
  protected final void startDeferredRequest() {
    dispatcher.shard.beginPipeline();
    startRequest();
  }

  /** Makes the reply also wait for operations that are not in {@link #operations}. */
  final void addUnfinishedOperations(int operationCount) {
    unfinishedCount += operationCount;
  }

  void startOperations() {
    KeyLanes lanes = selectLanes();
    if (operations.size() > 1) {
      dispatcher.getRemoteCalls().beginPages(this);
    }
    try {
      for (Operation operation : operations) {
        if (!settings.tagged) {
          connectionOrder.observeSlot(operation.slot);
          dispatcher.writes.trackRelayedWrite(operation);
        }
        if (lanes == null) {
          dispatcher.startOperation(operation);
        } else {
          lanes.addOperation(operation);
          dispatcher.writes.limitWaitInLane(operation);
        }
      }
    } finally {
      dispatcher.getRemoteCalls().sendPages();
    }
  }

  /** Returns null if no order applies to the operations. */
  private @Nullable KeyLanes selectLanes() {
    if (!settings.tagged) {
      return connectionOrder.untaggedLanes;
    } else if (settings.options.requestId != 0) {
      // Its sender may repeat the update at another node, and so orders it by itself.
      return null;
    } else if (settings.local && !isRead()) {
      return settings.options.bulk
          ? connectionOrder.localBulkWriteLanes
          : connectionOrder.localWriteLanes;
    }
    return needsOrder() ? new KeyLanes(dispatcher) : null;
  }
}
