package dev.currant.server.request;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.UpdateCodec;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyHash;
import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.Limits;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.Versions;
import dev.currant.protocol.WriteFence;
import dev.currant.server.config.SlotMap;
import dev.currant.server.forward.ForwardedRequest;
import dev.currant.server.forward.ForwardedRequest.Kind;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.resp.Confidence;
import dev.currant.server.resp.Reply;
import dev.currant.server.resp.RespWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Translates operations to commands for other nodes, and back. Owned by one I/O thread. */
final class RemoteCalls {
  private static final List<ReadPath> PATHS = List.of(ReadPath.values());

  /** A reply with this many of the largest values is within the limit on replies. */
  private static final int MAX_PAGE_KEY_COUNT =
      ReadRequest.MAX_REPLY_BYTES / Limits.MAX_VALUE_BYTES - 1;

  /**
   * A longer value takes a second request, once its connection can send it. Otherwise one pipeline
   * would fill the memory, and the link that all connections share. See journal/forwarding.md.
   */
  private static final int MAX_EAGER_VALUE_BYTES = 4096;

  /**
   * With fewer unanswered commands on this thread, a connection's only read takes any value at
   * once.
   */
  private static final int MAX_UNLIMITED_READ_COUNT = 2;

  /** The operation carries its session's token up to {@code maxTokenClock}. */
  private record Call(Operation operation, long maxTokenClock, Consumer<Outcome> callback) {}

  private final Clock clock;
  private final Executor ioExecutor;
  private final Forwarder forwarder;
  private final Supplier<SlotMap> slotMaps;
  private final int localShardIndex;
  private final ForwardedVersions versions;
  private final RandomGenerator random;
  private final RespWriter writer = new RespWriter();
  private final Map<Integer, ArrayDeque<Call>> itemsByShard = new HashMap<>();
  private @Nullable KeyRequest pagedRequest;
  private int argumentCount;
  private int unansweredCount;

  RemoteCalls(
      Clock clock,
      Executor ioExecutor,
      Forwarder forwarder,
      Supplier<SlotMap> slotMaps,
      int localShardIndex,
      RandomGenerator random) {
    this.random = random;
    this.localShardIndex = localShardIndex;
    this.versions = new ForwardedVersions(clock.getMonotonicNanos());
    this.clock = clock;
    this.slotMaps = slotMaps;
    this.ioExecutor = ioExecutor;
    this.forwarder = forwarder;
  }

  /** Until {@link #sendPages}, collects the forwarded reads of {@code request} by shard. */
  void beginPages(KeyRequest request) {
    pagedRequest = request;
  }

  void sendPages() {
    pagedRequest = null;
    itemsByShard.forEach(this::sendFirstPages);
    itemsByShard.clear();
  }

  /** Without values, no reply limit bounds the disk reads, so the pages go one at a time. */
  private void sendFirstPages(int shardIndex, ArrayDeque<Call> unsentItems) {
    Operation first = unsentItems.getFirst().operation;
    do {
      sendPage(shardIndex, unsentItems, first.deadlineNanos);
    } while (first.request.needsValues() && !unsentItems.isEmpty());
  }

  void forwardOperation(int shardIndex, Operation operation, Consumer<Outcome> callback) {
    operation.forwarded = true;
    Call call = createCall(shardIndex, operation, callback);
    if (operation.write || !operation.request.equals(pagedRequest)) {
      sendOperation(shardIndex, call);
    } else {
      itemsByShard.computeIfAbsent(shardIndex, _ -> new ArrayDeque<>()).add(call);
    }
  }

  /** A read with an aged token is repeated with the whole one if it misses a recent version. */
  private Call createCall(int shardIndex, Operation operation, Consumer<Outcome> callback) {
    RequestSettings settings = operation.request.settings;
    if (!settings.recordsForwardedVersions()) {
      return new Call(operation, RequestSettings.NO_AGED_CLOCK, callback);
    }
    Consumer<Outcome> recorder =
        outcome -> {
          if (!outcome.isFailure()) {
            versions.recordVersion(operation.key, outcome.version, clock.getMonotonicNanos());
          }
          callback.accept(outcome);
        };
    Call wholeTokenCall = new Call(operation, RequestSettings.NO_AGED_CLOCK, recorder);
    if (settings.agedClock == RequestSettings.NO_AGED_CLOCK
        || clock.getMonotonicNanos() - settings.agedSampleNanos
            >= ForwardedVersions.RETENTION_NANOS) {
      return wholeTokenCall;
    }
    long minVersion = versions.getVersion(operation.key);
    // The local replica's answers have no record by key.
    long localClock = shardIndex == localShardIndex ? settings.token.getLocalAnswerClock() : 0;
    return new Call(
        operation,
        Math.max(settings.agedClock, localClock),
        outcome -> {
          if (outcome.isFailure() || outcome.version >= minVersion) {
            recorder.accept(outcome);
          } else {
            sendOperation(shardIndex, wholeTokenCall);
          }
        });
  }

  private void sendOperation(int shardIndex, Call call) {
    Operation operation = call.operation;
    RequestSettings settings = operation.request.settings;
    if (operation.write) {
      addWrite(operation);
      addWriteOptions(settings.options);
      if (operation.reportsDelay) {
        addArgument("WAITED");
        addArgument(operation.measureDelayNanos(clock.getMonotonicNanos()));
      }
    } else {
      addArgument("CGET");
      addArgument(operation.key);
      addReadOptions(operation);
    }

    sendCommand(
        shardIndex,
        settings,
        selectKind(operation),
        operation,
        call.maxTokenClock,
        operation.deadlineNanos,
        reply -> call.callback.accept(parseOutcome(operation, reply)));
  }

  /** The sender of a {@code LOCAL} write relies on the connection's order. */
  private static Kind selectKind(Operation operation) {
    if (!operation.write) {
      return Kind.READ;
    }
    return operation.request.settings.local ? Kind.ORDERED_WRITE : Kind.WRITE;
  }

  /** Its reply sends the next page, with a new default deadline if the shard has answered. */
  private void sendPage(int shardIndex, ArrayDeque<Call> unsentItems, long deadlineNanos) {
    List<Call> page = new ArrayList<>();
    while (page.size() < MAX_PAGE_KEY_COUNT && !unsentItems.isEmpty()) {
      page.add(unsentItems.remove());
    }
    Operation first = page.getFirst().operation;
    addArgument("CMGET");
    addArgument(Integer.toString(page.size()));
    for (Call item : page) {
      addArgument(item.operation.key);
    }
    addReadOptions(first);
    sendCommand(
        shardIndex,
        first.request.settings,
        Kind.PAGE,
        first,
        page.stream().mapToLong(Call::maxTokenClock).max().orElseThrow(),
        deadlineNanos,
        reply -> {
          List<Outcome> outcomes = parsePage(first.request.settings.token, reply, page.size());
          if (!unsentItems.isEmpty()) {
            sendPage(
                shardIndex,
                unsentItems,
                outcomes.getFirst().isFailure()
                    ? deadlineNanos
                    : first.request.settings.computeDeadlineNanos(clock.getMonotonicNanos()));
          }
          for (int index = 0; index < page.size(); index++) {
            page.get(index).callback.accept(outcomes.get(index));
          }
        });
  }

  private void addWrite(Operation write) {
    if (!write.attributes.isEmpty()) {
      addArgument("CSET");
      addArgument(write.key);
      addArgument(write.value == null ? new byte[0] : write.value);
      addArgument("ATTRIBUTES");
      addArgument(write.attributes.formatText());
      return;
    }

    addArgument(write.group != null ? "UPDATEGROUP" : write.value == null ? "CDEL" : "CSET");
    addArgument(write.key);
    if (write.group != null) {
      addChunks(UpdateCodec.encodeUpdates(write.group.copyUpdates()));
    } else if (write.value != null) {
      addArgument(write.value);
    }

    Expiry expiry = write.request.settings.expiry;
    if (expiry.setsDeadline()) {
      addArgument(expiry.kind() == Expiry.Kind.RELATIVE ? "PX" : "PXAT");
      addArgument(expiry.millis());
    }
  }

  /** Adds a count, and {@code bytes} in that many arguments of the largest size. */
  private void addChunks(byte[] bytes) {
    addArgument(Math.ceilDiv(bytes.length, Limits.MAX_VALUE_BYTES));
    for (int offset = 0; offset < bytes.length; offset += Limits.MAX_VALUE_BYTES) {
      writer.writeBulk(bytes, offset, Math.min(Limits.MAX_VALUE_BYTES, bytes.length - offset));
      argumentCount++;
    }
  }

  private void addWriteOptions(RequestOptions options) {
    if (options.requestId != 0) {
      addArgument("REQUESTID");
      addArgument(options.requestId);
    }
    if (options.firstAfterClock != 0) {
      addArgument("FIRSTAFTER");
      addArgument(options.firstAfterClock);
    }
    if (options.backfill) {
      addArgument("BACKFILL");
      if (options.ignoresLosses) {
        addArgument("IGNORELOSSES");
      }
    }
    if (options.bulk) {
      addArgument("BULK");
    }
    if (options.afterClock != WriteFence.NO_AFTER_CLOCK) {
      addArgument("AFTER");
      addArgument(options.afterClock);
    }
    if (options.beforeClock != WriteFence.NO_BEFORE_CLOCK) {
      addArgument("BEFORE");
      addArgument(options.beforeClock);
    }
    if (options.maxReplacedVersion != Versions.MAX_VERSION) {
      addArgument("MAXVERSION");
      addArgument(options.maxReplacedVersion);
    }
  }

  private int computeMaxValueBytes(Operation read) {
    if (!read.request.needsValues()) {
      return 0;
    }
    if (read.request.operations.size() == 1
        && read.request.isOnlyRequest()
        && unansweredCount < MAX_UNLIMITED_READ_COUNT) {
      return Limits.MAX_VALUE_BYTES;
    }
    return Math.clamp(2L * read.preallocatedBytes, MAX_EAGER_VALUE_BYTES, Limits.MAX_VALUE_BYTES);
  }

  private void addReadOptions(Operation read) {
    RequestSettings settings = read.request.settings;
    // A read with MAXVALUE renews no error budget: its target cannot know that a client gets it.
    addArgument("MAXVALUE");
    addArgument(Math.min(settings.maxReplyValueBytes, computeMaxValueBytes(read)));
    if (settings.requestsMetadata) {
      addArgument("WITHMETADATA");
    }
    if (settings.requestsTtl) {
      addArgument("WITHTTL");
    }
    addArgument("CONFIDENCE");
    writer.writeConfidence(settings.confidenceBillionths);
    argumentCount++;
    if (settings.options.quorum) {
      addArgument("QUORUM");
    }
  }

  void addArgument(String text) {
    writer.writeBulk(text);
    argumentCount++;
  }

  private void addArgument(long number) {
    writer.writeBulkNumber(number);
    argumentCount++;
  }

  void addArgument(byte[] bytes) {
    writer.writeBulk(bytes);
    argumentCount++;
  }

  /** Sends the arguments added so far; {@code callback} runs on the I/O thread. */
  void sendCommand(
      int shardIndex,
      RequestSettings settings,
      Kind kind,
      long deadlineNanos,
      Consumer<Reply> callback) {
    sendCommand(
        shardIndex,
        settings,
        kind,
        /* operation= */ null,
        RequestSettings.NO_AGED_CLOCK,
        deadlineNanos,
        callback);
  }

  private void sendCommand(
      int shardIndex,
      RequestSettings settings,
      Kind kind,
      @Nullable Operation operation,
      long maxTokenClock,
      long deadlineNanos,
      Consumer<Reply> callback) {
    int epoch = slotMaps.get().getHighestEpoch(shardIndex);
    if (epoch > 0) {
      addArgument("EPOCH");
      addArgument(epoch);
    }
    if (settings.originClockId != RequestSettings.NO_ORIGIN_CLOCK) {
      addArgument("ORIGINCLOCK");
      addArgument(settings.originClockId);
      addArgument(settings.originClockNanos);
    }
    // The delete of a DEL shares its settings with the read that counts the key.
    boolean isRead = kind == Kind.READ || kind == Kind.PAGE;
    if (isRead && (settings.options.tokenless || settings.holdsInTakeover)) {
      addArgument("SEEN");
      addArgument(settings.options.seenClock);
    }
    addArgument("SESSION");
    boolean checksVersions = maxTokenClock != RequestSettings.NO_AGED_CLOCK;
    SessionToken token = operation == null ? settings.token : operation.getToken();
    writer.writeToken(checksVersions ? token.copyTokenUpTo(maxTokenClock) : token);
    ForwardedRequest request =
        new ForwardedRequest(
            writer.removeBytes(0),
            argumentCount + 1,
            kind,
            deadlineNanos,
            reply -> ioExecutor.execute(() -> deliverReply(reply, callback)));
    request.monotonic = settings.monotonic && isRead;
    request.checksVersions = checksVersions;
    request.fallbackNanos = settings.computeFallbackNanos(clock.getMonotonicNanos());
    if (operation != null && operation.write) {
      if (operation.group != null && kind == Kind.WRITE && settings.options.requestId == 0) {
        request.requestId = random.nextLong(1, Long.MAX_VALUE);
      }
      request.keyHash = KeyHash.hashKey(operation.key);
      // An update runs alone in its lane, and may be repeated at another node.
      request.laneKey = operation.group == null ? operation.lane : null;
      request.mayAwaitHandoff =
          request.requestId == 0 && forwarder.getRouting().isMovingSlot(operation.slot);
      request.abandonmentCheck =
          operation.request.canBeAbandoned() ? operation::wasAbandoned : null;
    } else {
      request.expectsImmediateReply = operation != null && !settings.options.quorum;
    }
    unansweredCount++;
    forwarder.forwardRequest(shardIndex, request);
    writer.clearBytes();
    argumentCount = 0;
  }

  private void deliverReply(Reply reply, Consumer<Reply> callback) {
    unansweredCount--;
    callback.accept(reply);
  }

  /** Merges the token that is the last element of {@code reply}. */
  static void mergeReplyToken(SessionToken token, Reply reply) {
    byte[] text = reply.getElement(Math.max(0, reply.getElements().size() - 1)).getBytes();
    token.mergeText(text, 0, text.length);
  }

  static String describeInvalidReply(IllegalArgumentException exception) {
    return "invalid reply from another node: " + exception.getMessage();
  }

  private static Outcome parseOutcome(Operation operation, Reply reply) {
    try {
      if (reply.getErrorCode() == null) {
        mergeReplyToken(operation.getToken(), reply);
      }
      return operation.group == null || reply.getErrorCode() != null
          ? parseItem(reply, operation.write)
          : parseGroupReply(operation.group, reply);
    } catch (IllegalArgumentException exception) {
      return Outcome.createFailure(
          operation.write ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE,
          describeInvalidReply(exception));
    }
  }

  private static Outcome parseGroupReply(UpdateGroup group, Reply reply) {
    List<UpdateReply> replies =
        UpdateCodec.decodeReplies(ByteBuffer.wrap(reply.getElement(0).getBytes()));
    if (!group.canEndAfter(replies.size())) {
      throw new IllegalArgumentException(
          "%d replies for %d updates".formatted(replies.size(), group.getUpdateCount()));
    }
    return Outcome.createUpdate(replies);
  }

  private static List<Outcome> parsePage(SessionToken token, Reply reply, int keyCount) {
    if (reply.getErrorCode() != null) {
      return Collections.nCopies(keyCount, parseItem(reply, false));
    }
    try {
      List<Outcome> outcomes = new ArrayList<>(keyCount);
      for (int index = 0; index < keyCount; index++) {
        outcomes.add(parseItem(reply.getElement(0).getElement(index), false));
      }
      // The reply echoes the request's token, which a failed read must not add to its session.
      if (!outcomes.stream().allMatch(Outcome::isFailure)) {
        mergeReplyToken(token, reply);
      }
      return outcomes;
    } catch (IllegalArgumentException exception) {
      return Collections.nCopies(
          keyCount, Outcome.createFailure(ErrorCode.UNAVAILABLE, describeInvalidReply(exception)));
    }
  }

  private static Outcome parseItem(Reply item, boolean write) {
    ErrorCode errorCode = item.getErrorCode();
    if (errorCode != null) {
      return Outcome.createFailure(errorCode, item.getText());
    }
    if (write) {
      return Outcome.createWrite(parseVersion(item.getElement(0)));
    }
    byte[] confidence = item.getElement(2).getBytes();
    int billionths = Math.max(0, Confidence.parseBillionths(confidence, 0, confidence.length));
    Reply value = item.getElement(0);
    long version = parseVersion(item.getElement(1));
    ReadPath path = parsePath(item.getElement(3).getText());
    boolean isHash = false;
    long deadlineMillis = KeyState.NO_DEADLINE;
    long originalVersion = RowAttributes.NO_ORIGINAL_VERSION;
    KeyMetadata metadata = null;
    if (value.isArray()) {
      if (value.getElements().size() > 3) {
        originalVersion = Long.parseLong(value.getElement(3).getText());
      }
      isHash = value.getElement(1).getText().equals("1");
      deadlineMillis = Long.parseLong(value.getElement(2).getText());
      if (value.getElements().size() > 4) {
        metadata =
            KeyMetadata.createFromFields(
                !value.getElement(0).isNil(),
                isHash,
                deadlineMillis,
                /* sequence= */ Long.parseLong(value.getElement(4).getText()),
                /* writeVersion= */ originalVersion,
                /* blindWriteVersion= */ Long.parseLong(value.getElement(5).getText()));
      }
      value = value.getElement(0);
    }

    byte[] bytes = value.isNil() || value.isInteger() ? null : value.getBytes();
    int length =
        bytes != null
            ? bytes.length
            : value.isNil() ? Row.NO_VALUE : Integer.parseInt(value.getText());
    return new Outcome(
        version,
        bytes,
        length,
        isHash,
        deadlineMillis,
        /* isDeadlineFinal= */ false,
        originalVersion,
        metadata,
        billionths,
        path);
  }

  static long parseVersion(Reply reply) {
    return HexFormat.fromHexDigitsToLong(reply.getText());
  }

  private static ReadPath parsePath(String wireName) {
    for (ReadPath path : PATHS) {
      if (path.getWireName().equals(wireName)) {
        return path;
      }
    }
    throw new IllegalArgumentException("unknown path " + wireName);
  }
}
