package dev.currant.client.internal.connection;

import dev.currant.client.internal.cache.LeaseChannel;
import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.request.Request;
import dev.currant.client.internal.request.RequestEncoder;
import dev.currant.protocol.routing.Times;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing half of one connection. Requests stay objects until the socket accepts them, so an
 * unsent one can still expire or move to another replica, and each carries the token and clock of
 * the moment at which it was sent. Owned by one I/O thread.
 */
public final class RequestSender {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final int MIN_PURGE_SIZE = 1024;

  /** A request that waits behind a backlog for this fraction of its deadline is refused. */
  private static final int DEADLINE_TO_QUEUE_TIME_RATIO = 4;

  /** The same if the client's own thread caused the backlog, by leaving replies unread. */
  private static final int DEADLINE_TO_LOCAL_QUEUE_TIME_RATIO = 2;

  /** Overload is sustained once the backlog has lasted this long after a refusal. */
  private static final long SUSTAINED_OVERLOAD_NANOS = 1000 * Times.NANOS_PER_MILLI;

  /** Refusals empty the queue for a moment, so only this much time without one ends overload. */
  private static final long OVERLOAD_END_NANOS = 250 * Times.NANOS_PER_MILLI;

  final SendWindow window = new SendWindow();
  private final WritableByteChannel channel;
  private final InFlightTable inFlight;
  private final RequestEncoder encoder;
  private final int attemptBit;
  private final @Nullable LeaseChannel leases;
  private final @Nullable LeaseWaitQueue leaseWaitQueue;
  private boolean hasNewReads;
  private boolean hasNewLapsedReads;
  private final ArrayDeque<Request> queuedRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> cachedReads = new ArrayDeque<>();
  private final ArrayDeque<byte[]> controlCommands = new ArrayDeque<>(2);
  private int purgeSize = MIN_PURGE_SIZE;

  /** Since when no flush has emptied the queue, or {@code NEVER}. */
  private long backlogStartNanos = Times.NEVER;

  private long lastBacklogNanos;

  /** The first refusal of the current overload, or {@code NEVER}. */
  private long firstRefusalNanos = Times.NEVER;

  /** For each request in the current chunk, its start offset and then its tag. */
  private int[] chunkEntries = new int[16];

  /** The rest of a command of which the socket accepted only a part. */
  private ByteBuffer remainder = ByteBuffer.allocate(0);

  RequestSender(
      WritableByteChannel channel,
      InFlightTable inFlight,
      RequestEncoder encoder,
      int attemptBit,
      @Nullable LeaseChannel leases) {
    this.leases = leases;
    this.leaseWaitQueue = leases == null ? null : new LeaseWaitQueue(leases);
    this.channel = channel;
    this.inFlight = inFlight;
    this.encoder = encoder;
    this.attemptBit = attemptBit;
  }

  public void enqueueRequest(Request request) {
    enqueueRequest(request, /* isFirst= */ request.hasExhaustedQueueTime);
  }

  private void enqueueRequest(Request request, boolean isFirst) {
    if (queuedRequests.size() >= purgeSize) {
      queuedRequests.removeIf(queued -> queued.finished);
      purgeSize = Math.max(MIN_PURGE_SIZE, 2 * queuedRequests.size());
    }
    request.attemptMask |= attemptBit;
    if (isFirst) {
      queuedRequests.addFirst(request);
    } else {
      queuedRequests.add(request);
    }
    hasNewReads |= request.checksVersions();
    hasNewLapsedReads |= request.awaitedRenewal != null;
  }

  /** Queues an encoded AUTH or probe, ahead of all requests. */
  void enqueueControlCommand(byte[] command) {
    controlCommands.add(command);
  }

  boolean hasQueuedRequests() {
    return !queuedRequests.isEmpty();
  }

  boolean hasReadsAwaitingLease() {
    return leaseWaitQueue != null && !leaseWaitQueue.isEmpty();
  }

  /**
   * Passes on the reads that the latest grant answers, and queues those that need a reply. They
   * have waited through the backlog before, so they precede it.
   */
  void releaseReadsAwaitingLease(Consumer<Request> answeredReads) {
    if (leaseWaitQueue != null) {
      leaseWaitQueue.releaseReads(
          answeredReads, read -> enqueueRequest(read, /* isFirst= */ hasBacklog()));
    }
  }

  boolean hasBacklog() {
    return backlogStartNanos != Times.NEVER;
  }

  /** Takes back the attempts of which no byte was sent. */
  public void withdrawQueuedRequests() {
    if (leaseWaitQueue != null) {
      queuedRequests.addAll(leaseWaitQueue.removeReads());
    }
    queuedRequests.forEach(request -> request.attemptMask &= ~attemptBit);
    queuedRequests.clear();
    backlogStartNanos = Times.NEVER;
  }

  /** Notes whether a flush has left requests in the queue. */
  void updateBacklog(long nowNanos) {
    backlogStartNanos = hasQueuedRequests() ? Math.min(backlogStartNanos, nowNanos) : Times.NEVER;
    if (backlogStartNanos == nowNanos && nowNanos - lastBacklogNanos > OVERLOAD_END_NANOS) {
      firstRefusalNanos = Times.NEVER;
    }
    lastBacklogNanos = hasQueuedRequests() ? nowNanos : lastBacklogNanos;
  }

  /** Returns false for the backlog of a burst or a stall, which may drain within the deadlines. */
  boolean isOverloadSustained(long nowNanos) {
    return firstRefusalNanos < nowNanos - SUSTAINED_OVERLOAD_NANOS;
  }

  /** Returns for how long a backlog has kept the oldest request unsent, or 0. */
  long getBacklogDelayNanos(long nowNanos) {
    Request request = queuedRequests.peek();
    if (request == null) {
      return 0;
    }
    long startNanos = Math.max(backlogStartNanos, request.getStartNanos());
    return startNanos < nowNanos ? nowNanos - startNanos : 0;
  }

  /** Removes the oldest request if a backlog has kept it unsent for too long, or returns null. */
  @Nullable Request pollOverdueRequest(boolean isBacklogLocal, long nowNanos) {
    Request request = queuedRequests.peek();
    while (request != null && isOverdue(request, isBacklogLocal, nowNanos)) {
      queuedRequests.remove();
      request.hasExhaustedQueueTime =
          request.isRead()
              && nowNanos - request.getStartNanos()
                  >= request.getTimeoutNanos() / DEADLINE_TO_LOCAL_QUEUE_TIME_RATIO;
      if (!tryAnswerFromCache(request)) {
        firstRefusalNanos = Math.min(firstRefusalNanos, nowNanos);
        return request;
      }
      request = queuedRequests.peek();
    }
    return null;
  }

  private boolean isOverdue(Request request, boolean isBacklogLocal, long nowNanos) {
    return (request.hasExhaustedQueueTime && hasBacklog())
        || getBacklogDelayNanos(nowNanos) > computeMaxQueueNanos(request, isBacklogLocal);
  }

  /** Behind a reduced window, a sent request needs little of its time. */
  private long computeMaxQueueNanos(Request request, boolean isBacklogLocal) {
    long timeoutNanos = request.getTimeoutNanos();
    boolean isReduced = window.isReduced() && !window.isFull();
    return isBacklogLocal || isReduced
        ? timeoutNanos / DEADLINE_TO_LOCAL_QUEUE_TIME_RATIO
        : timeoutNanos / DEADLINE_TO_QUEUE_TIME_RATIO;
  }

  /** The rows and leases that have arrived during a read's wait may cover the start of its call. */
  private boolean tryAnswerFromCache(Request request) {
    boolean isAnswered =
        leases != null
            && request.isCacheMiss()
            && request.sentMask == 0
            && !request.finished
            && request.owner.tryAnswerFromCache(request);
    if (isAnswered) {
      cachedReads.add(request);
    }
    return isAnswered;
  }

  /** Removes a queued read that the near cache has answered, or returns null. */
  @Nullable Request pollCachedRead() {
    return cachedReads.poll();
  }

  private boolean canSendRequest(int encodedBytes) {
    return hasQueuedRequests() && !inFlight.isFull() && window.hasRoom(encodedBytes);
  }

  /** Writes until nothing can be sent. Returns false if the socket's buffer became full. */
  boolean flushCommands(ClientClock clock) throws IOException {
    while (remainder.hasRemaining()) {
      int byteCount = writeBytes(remainder.array(), remainder.position(), remainder.limit());
      if (byteCount == 0) {
        return false;
      }
      remainder.position(remainder.position() + byteCount);
      if (!remainder.hasRemaining()) {
        remainder = ByteBuffer.allocate(0);
      }
    }
    while (!controlCommands.isEmpty() || canSendRequest(0)) {
      int entryCount = encodeChunk(clock.getNanos(), clock.getWallMillis());
      if (encoder.writer.getSize() > 0 && !writeChunk(entryCount)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of elements that it stored in {@code chunkEntries}. */
  private int encodeChunk(long nowNanos, long wallMillis) {
    encoder.startChunk(nowNanos);
    while (!controlCommands.isEmpty()) {
      encoder.writer.writeRaw(controlCommands.remove());
    }
    // A lone read on an idle connection is sent: its lease may have lapsed long ago.
    boolean hasEarlierLease = leases != null && leases.hasUnansweredRequest();
    if (leases != null
        && (hasNewLapsedReads
            ? leases.startAwaitedRequestIfDue(nowNanos, wallMillis)
            : hasNewReads && leases.startRequestIfDue(nowNanos, wallMillis))) {
      encoder.encodeLeaseRequest();
    }
    hasNewReads = false;
    hasNewLapsedReads = false;
    int entryCount = 0;
    while (encoder.writer.getSize() < CHUNK_BYTES && canSendRequest(encoder.writer.getSize())) {
      Request request = queuedRequests.remove();
      if (request.finished || request.deadlineNanos <= nowNanos || request.isCancelled()) {
        request.owner.handleSkippedAttempt(request, nowNanos);
        continue;
      }
      if (hasBacklog() && tryAnswerFromCache(request)) {
        continue;
      }
      boolean awaitsLease =
          leaseWaitQueue != null
              && (hasEarlierLease || entryCount > 0)
              && leaseWaitQueue.tryAddRead(request);
      if (request.trace != null) {
        request.trace.recordSend(attemptBit, awaitsLease, nowNanos);
      }
      if (awaitsLease) {
        continue;
      }
      if (entryCount == chunkEntries.length) {
        chunkEntries = Arrays.copyOf(chunkEntries, 2 * entryCount);
      }
      int tag = inFlight.addRequest(request);
      inFlight.setSendOffset(tag, window.getSentBytes() + encoder.writer.getSize());
      chunkEntries[entryCount++] = encoder.writer.getSize();
      chunkEntries[entryCount++] = tag;
      request.recordSend(attemptBit, leases == null ? null : leases.getLatestRequest());
      encoder.encodeRequest(request, tag);
    }
    return entryCount;
  }

  /** Makes one system call, and queues again each request of which it sent no byte. */
  private boolean writeChunk(int entryCount) throws IOException {
    byte[] chunk = encoder.writer.getBuffer();
    int end = encoder.writer.getSize();
    int writtenBytes = 0;
    try {
      writtenBytes = writeBytes(chunk, 0, end);
    } finally {
      for (int index = entryCount - 2;
          index >= 0 && chunkEntries[index] >= writtenBytes;
          index -= 2) {
        Request request = inFlight.removeRequest(chunkEntries[index + 1]);
        request.sentMask &= ~attemptBit;
        queuedRequests.addFirst(request);
        end = chunkEntries[index];
      }
    }
    window.recordSentBytes(end);
    if (writtenBytes < end) {
      remainder = ByteBuffer.wrap(Arrays.copyOfRange(chunk, writtenBytes, end));
    }
    return writtenBytes == encoder.writer.getSize();
  }

  /** Limits each call, because the JDK first copies all offered bytes to a direct buffer. */
  private int writeBytes(byte[] bytes, int start, int end) throws IOException {
    return channel.write(ByteBuffer.wrap(bytes, start, Math.min(end - start, MAX_WRITE_BYTES)));
  }
}
