package dev.currant.server.command;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.VoterWallClocks;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.Limits;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.WriteFence;
import dev.currant.server.request.Dispatcher;
import dev.currant.server.request.LocalReplicaView;
import dev.currant.server.request.RequestSettings;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.Confidence;
import dev.currant.server.resp.NameTable;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses the options of Currant's own commands into the settings. Owned by one I/O thread. */
final class OptionParser {
  /** The options of one command, each with one value. They may be mixed with the common ones. */
  interface CommandOptions {
    /** Returns false if the argument at {@code index} names no such option. */
    boolean tryParseOption(int index);

    /** Returns the names, each followed by a comma and a space. */
    String listOptionNames();
  }

  private enum Option {
    CONFIDENCE,
    QUORUM,
    DEADLINE,
    FALLBACK,
    SESSION,
    CLOCK,
    ORIGINCLOCK,
    AFTER,
    BEFORE,
    WRITEID,
    WAITED,
    REQUESTID,
    FIRSTAFTER,
    MAXVERSION,
    MAXVALUE,
    WITHMETADATA,
    WITHTTL,
    LOCAL,
    EPOCH,
    MONOTONIC,
    TOKENLESS,
    SEEN,
    BULK,
    BACKFILL,
    IGNORELOSSES
  }

  private static final NameTable<Option> OPTION_NAMES = new NameTable<>(Option.values());

  /** A shorter delay may be one TCP retransmission rather than overload. */
  private static final long MIN_SHEDDING_NANOS = 250_000_000;

  private static final long MAX_WAITED_NANOS = Long.MAX_VALUE / 4;

  private static final long NO_CLOCK = -1;

  private final Arguments arguments;
  private final RequestSettings settings;
  private final Dispatcher dispatcher;
  private final RepeatedOptions repeatedOptions;
  private final OriginClocks originClocks;
  private boolean acceptsFallback;
  private boolean hasOriginClock;
  private long queuedNanos;

  /** As {@link #queuedNanos}, without the time that the sender's clock is known to have lost. */
  private long correctedQueuedNanos;

  private long clientClockNanos = NO_CLOCK;

  OptionParser(Arguments arguments, RequestSettings settings, Dispatcher dispatcher) {
    this.arguments = arguments;
    this.settings = settings;
    this.dispatcher = dispatcher;
    this.originClocks = new OriginClocks(dispatcher::createClientClockId);
    this.repeatedOptions = new RepeatedOptions(arguments, settings);
  }

  /** Parses all arguments from {@code firstIndex} on, and rejects a request that is too late. */
  void parseOptions(ClientSession session, int firstIndex, boolean write) {
    parseArguments(session, firstIndex, write, /* commandOptions= */ null);
  }

  /** As {@link #parseOptions}, for {@code CGET} and {@code CMGET}. */
  void parseKeyReadOptions(ClientSession session, int firstIndex) {
    acceptsFallback = true;
    try {
      parseOptions(session, firstIndex, /* write= */ false);
    } finally {
      acceptsFallback = false;
    }
  }

  /** As {@link #parseOptions}, for a write that also has {@code commandOptions}. */
  void parseWriteOptions(ClientSession session, int firstIndex, CommandOptions commandOptions) {
    int index = firstIndex;
    while (index < arguments.getCount() && commandOptions.tryParseOption(index)) {
      index += 2;
    }
    parseArguments(session, index, /* write= */ true, commandOptions);
  }

  private void parseArguments(
      ClientSession session,
      int firstIndex,
      boolean write,
      @Nullable CommandOptions commandOptions) {
    if (firstIndex == arguments.getCount()
        || (settings.tagged && repeatedOptions.tryRepeatOptions(firstIndex, write, settings))) {
      if (settings.options.fallbackNanos != RequestOptions.NO_FALLBACK) {
        requireFallbackSupport();
      }
      return;
    }

    boolean isRepeatable = settings.tagged;
    for (int index = firstIndex; index < arguments.getCount(); ) {
      if (commandOptions == null || OPTION_NAMES.findConstant(arguments, index) != null) {
        index = parseOption(session, index, "");
      } else if (commandOptions.tryParseOption(index)) {
        isRepeatable = false;
        index += 2;
      } else {
        throw createUnknownOptionError(index, commandOptions.listOptionNames());
      }
    }
    boolean hasUnknownAge =
        write
            && clientClockNanos != NO_CLOCK
            && settings.options.beforeClock == WriteFence.NO_BEFORE_CLOCK
            && !session.clockBaseline.isEstablished(settings.arrivalNanos);
    long timeoutNanos = settings.options.timeoutNanos;
    if (hasUnknownAge) {
      chargeInitialAge(session);
    }
    chargeQueuedTime(write);
    if (hasUnknownAge && dispatcher.lacksVoterWallClocks()) {
      // The local wall clock may lag. The write's coordinator checks this by the shard's time.
      settings.options.beforeClock = Math.min(clientClockNanos, Long.MAX_VALUE / 2) + timeoutNanos;
      settings.hasImplicitBefore = true;
      isRepeatable = false;
    }
    if (isRepeatable) {
      repeatedOptions.cacheOptions(firstIndex, write, settings);
    }
  }

  void beginPipeline() {
    repeatedOptions.invalidateOptions();
  }

  /** Forgets the previous command's {@code CLOCK}. */
  void resetParser() {
    queuedNanos = 0;
    correctedQueuedNanos = 0;
    hasOriginClock = false;
    clientClockNanos = NO_CLOCK;
  }

  /**
   * Parses one option and returns the index after it. An error lists {@code callerOptionNames}
   * first.
   */
  int parseOption(ClientSession session, int index, String callerOptionNames) {
    Option option = OPTION_NAMES.findConstant(arguments, index);
    if (option == null) {
      throw createUnknownOptionError(index, callerOptionNames);
    }
    boolean takesValue =
        option != Option.QUORUM
            && option != Option.LOCAL
            && option != Option.MONOTONIC
            && option != Option.TOKENLESS
            && option != Option.WITHMETADATA
            && option != Option.WITHTTL
            && option != Option.BULK
            && option != Option.BACKFILL
            && option != Option.IGNORELOSSES;
    if (takesValue) {
      requireValue(index);
    }
    switch (option) {
      case QUORUM -> {
        settings.options.quorum = true;
        settings.options.awaitsOwnWrites = true;
      }
      case LOCAL -> settings.local = true;
      case MONOTONIC -> settings.monotonic = true;
      case TOKENLESS -> setTokenless(Long.MAX_VALUE);
      case SEEN -> setTokenless(parseNanos(index + 1, option));
      case BACKFILL -> settings.options.backfill = true;
      case IGNORELOSSES -> settings.options.ignoresLosses = true;
      case BULK -> settings.options.bulk = true;
      case CONFIDENCE -> parseConfidence(index + 1);
      case SESSION -> parseToken(session, index + 1);
      case CLOCK -> parseClock(session, index + 1);
      case ORIGINCLOCK -> {
        parseOriginClock(session, index + 1);
        return index + 3;
      }
      case AFTER ->
          settings.options.afterClock =
              Math.max(settings.options.afterClock, parseNanos(index + 1, option));
      case BEFORE ->
          settings.options.beforeClock =
              Math.min(settings.options.beforeClock, parseNanos(index + 1, option));
      case WRITEID ->
          settings.writeId = arguments.parseInteger(index + 1, "WRITEID", 1, Long.MAX_VALUE);
      case WAITED ->
          settings.waitedNanos = arguments.parseInteger(index + 1, "WAITED", 0, MAX_WAITED_NANOS);
      case REQUESTID ->
          settings.options.requestId =
              arguments.parseInteger(index + 1, "REQUESTID", 1, Long.MAX_VALUE);
      case FIRSTAFTER ->
          settings.options.firstAfterClock =
              arguments.parseInteger(index + 1, "FIRSTAFTER", 1, Long.MAX_VALUE);
      case MAXVERSION -> {
        settings.options.maxReplacedVersion = parseNanos(index + 1, option);
        // The connection's later writes of the key wait for a bulk write's outcome.
        settings.options.bulk = true;
      }
      case EPOCH ->
          settings.senderEpoch =
              (int) arguments.parseInteger(index + 1, "EPOCH", 0, Integer.MAX_VALUE);
      case MAXVALUE -> parseMaxValue(index + 1);
      case WITHMETADATA, WITHTTL -> {
        if (!acceptsFallback || settings.maxReplyValueBytes == RequestSettings.NO_MAX_VALUE) {
          throw new CommandException("option " + option + " must follow MAXVALUE in CGET or CMGET");
        }
        settings.requestsMetadata |= option == Option.WITHMETADATA;
        settings.requestsTtl |= option == Option.WITHTTL;
      }
      case FALLBACK -> {
        requireFallbackSupport();
        long millis = arguments.parseInteger(index + 1, "FALLBACK", 0, Limits.MAX_DEADLINE_MILLIS);
        settings.options.fallbackNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      }
      case DEADLINE -> {
        long millis = arguments.parseInteger(index + 1, "DEADLINE", 1, Limits.MAX_DEADLINE_MILLIS);
        settings.options.timeoutNanos = TimeUnit.MILLISECONDS.toNanos(millis);
        settings.explicitDeadline = true;
      }
    }
    return index + (takesValue ? 2 : 1);
  }

  private void requireFallbackSupport() {
    if (!acceptsFallback) {
      throw new CommandException("option FALLBACK applies only to CGET and CMGET");
    }
    dispatcher.shard.requireFinalizedUpgrade("reads with FALLBACK");
  }

  private CommandException createUnknownOptionError(int index, String callerOptionNames) {
    return new CommandException(
        "unknown option %s; the options are %s%s"
            .formatted(
                arguments.quoteText(index),
                callerOptionNames,
                Arrays.stream(Option.values())
                    .map(Option::name)
                    .collect(Collectors.joining(", "))));
  }

  void requireValue(int optionIndex) {
    if (optionIndex + 1 == arguments.getCount()) {
      throw new CommandException("option " + arguments.quoteText(optionIndex) + " needs a value");
    }
  }

  /**
   * Deducts the time that the request spent in socket buffers. Shedding starts at half the time
   * limit: a queue that grew to the whole limit would let every answer arrive too late.
   */
  void chargeQueuedTime(boolean write) {
    // The correction assumes one HEALTH at a time, and only BEFORE protects a write otherwise.
    if (!write || settings.options.beforeClock != WriteFence.NO_BEFORE_CLOCK) {
      queuedNanos = Math.min(queuedNanos, correctedQueuedNanos);
    }
    long timeoutNanos = settings.options.timeoutNanos;
    if (queuedNanos >= timeoutNanos) {
      throw new CommandException(
          write ? ErrorCode.UNAVAILABLE : ErrorCode.DEADLINE, ErrorDetails.EXPIRED_IN_SOCKET);
    }
    if (queuedNanos > MIN_SHEDDING_NANOS && queuedNanos > timeoutNanos / 2) {
      throw new CommandException(ErrorCode.BUSY, ErrorDetails.DELAYED_IN_SOCKET);
    }
    settings.options.timeoutNanos -= queuedNanos;
  }

  private void chargeInitialAge(ClientSession session) {
    ClientClockBaseline baseline = session.clockBaseline;
    long connectionAgeNanos =
        baseline.getFirstArrivalNanos() - session.activity.openedNanos + queuedNanos;
    long ageNanos =
        baseline.deductProvenSkew(
            settings.arrivalNanos,
            dispatcher.estimateWriteAgeNanos(
                new VoterWallClocks.TimedWrite(
                    clientClockNanos, settings.options.timeoutNanos, connectionAgeNanos)));
    if (ageNanos >= settings.options.timeoutNanos) {
      throw new CommandException(
          ErrorCode.UNAVAILABLE,
          "the deadline has passed: CLOCK is %d ms behind the wall clocks of this node's shard"
              .formatted(TimeUnit.NANOSECONDS.toMillis(ageNanos)));
    }
    queuedNanos = Math.max(queuedNanos, ageNanos);
  }

  private void parseConfidence(int index) {
    int billionths =
        Confidence.parseBillionths(
            arguments.getBuffer(), arguments.getOffset(index), arguments.getLength(index));
    if (billionths == Confidence.INVALID) {
      throw new CommandException(
          "CONFIDENCE is " + arguments.quoteText(index) + "; it must be a number from 0 to 1");
    }
    settings.confidenceBillionths = billionths;
    settings.options.confidence = Confidence.convertToDouble(billionths);
  }

  /** Untagged reads of one key share their outcomes, so all of them need the value. */
  private void parseMaxValue(int index) {
    if (!settings.tagged) {
      throw new CommandException("option MAXVALUE needs a tagged command");
    }
    settings.maxReplyValueBytes =
        (int) arguments.parseInteger(index, "MAXVALUE", 0, Limits.MAX_VALUE_BYTES);
  }

  private void setTokenless(long seenClock) {
    settings.options.tokenless = true;
    settings.options.seenClock = Math.max(settings.options.seenClock, seenClock);
  }

  private void parseToken(ClientSession session, int index) {
    settings.explicitToken = true;
    try {
      int offset = arguments.getOffset(index);
      int length = arguments.getLength(index);
      if (settings.tagged) {
        settings.token.mergeText(arguments.getBuffer(), offset, length);
      } else {
        session.getImportedTokens().importText(arguments.getBuffer(), offset, length);
      }
    } catch (IllegalArgumentException exception) {
      // A client that chooses replicas itself must move on: this node stores none of its keys.
      boolean misrouted = settings.local && exception instanceof SessionToken.ForeignTokenException;
      throw new CommandException(
          misrouted ? ErrorCode.UNAVAILABLE : ErrorCode.ERR, "SESSION: " + exception.getMessage());
    }
    if (!settings.tagged) {
      session.seenClock.recordCommand(/* reply= */ null);
    }
  }

  private long parseNanos(int index, Option option) {
    return arguments.parseInteger(index, option.name(), 0, Long.MAX_VALUE);
  }

  private void parseClock(ClientSession session, int index) {
    clientClockNanos = parseNanos(index, Option.CLOCK);
    queuedNanos = session.measureQueuedNanos(settings.arrivalNanos, clientClockNanos);
    correctedQueuedNanos =
        Math.min(
            session.clockBaseline.measureMaxQueuedNanos(settings.arrivalNanos, clientClockNanos),
            session.clockBaseline.measureQueuedBeyondSlewNanos(
                settings.arrivalNanos, clientClockNanos, session.connection.getLastBacklogNanos()));
    settings.stallCount = session.connection.getStalledInput().getDrainedStallCount();
    applyClock(session.clientClock, clientClockNanos);
  }

  private void parseOriginClock(ClientSession session, int index) {
    if (index + 1 == arguments.getCount()) {
      throw new CommandException("option ORIGINCLOCK needs an id and a clock");
    }
    long originId = arguments.parseInteger(index, "ORIGINCLOCK", 0, Long.MAX_VALUE);
    applyClock(
        originClocks.resolveClock(session.id, originId), parseNanos(index + 1, Option.ORIGINCLOCK));
    hasOriginClock = true;
  }

  /** Of a forwarded request's two clocks, either may have stopped together with the local one. */
  private void applyClock(ClientClock clock, long clockNanos) {
    LocalReplicaView replica = dispatcher.shard.getServingView();
    if (replica != null) {
      RequestOptions options = settings.options;
      long otherLostNanos = options.lostNanos;
      boolean isOtherProven =
          options.provenByEcho || settings.originClockId == RequestSettings.NO_ORIGIN_CLOCK;
      clock.applyClock(replica.reader(), clockNanos, options);
      options.lostNanos = Math.max(options.lostNanos, otherLostNanos);
      options.provenByEcho &= isOtherProven;
    }
    if (!hasOriginClock) {
      settings.originClockId = clock.id;
      settings.originClockNanos = clockNanos;
    }
  }
}
