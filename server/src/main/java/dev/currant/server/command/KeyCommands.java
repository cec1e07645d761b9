package dev.currant.server.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.protocol.ChangeCursor;
import dev.currant.protocol.Slots;
import dev.currant.server.config.SlotMap;
import dev.currant.server.config.Topology;
import dev.currant.server.io.PendingReply;
import dev.currant.server.request.BlockingTasks;
import dev.currant.server.request.ChangesRequest;
import dev.currant.server.request.Dispatcher;
import dev.currant.server.request.EarlierImport;
import dev.currant.server.request.ExplainRequest;
import dev.currant.server.request.GenerationRequest;
import dev.currant.server.request.KeyCountRequest;
import dev.currant.server.request.KeysRequest;
import dev.currant.server.request.ReadFormat;
import dev.currant.server.request.RequestSettings;
import dev.currant.server.request.ScanRequest;
import dev.currant.server.request.SlotCountRequest;
import dev.currant.server.request.SlotLossesRequest;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.User;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The syntax of the commands that read keys. Owned by one I/O thread. */
final class KeyCommands {
  private static final int DEFAULT_SCAN_ROW_COUNT = 100;
  private static final int MAX_SCAN_ROW_COUNT = 10_000;

  /** Marks a client that scans every node itself. See journal/stock-clients.md. */
  private static final String SHARD_SCAN_NAME_SUFFIX = "@shard";

  /** Marks such a client that also sums the nodes' key counts, with a slot map of any age. */
  private static final String SUMMED_COUNT_NAME_SUFFIX = "@sum" + SHARD_SCAN_NAME_SUFFIX;

  private final Arguments arguments;
  private final RespWriter writer;
  private final RequestSettings settings;
  private final Dispatcher dispatcher;
  private final BlockingTasks blockingTasks;
  private final ClientRedirector redirector;
  private final Supplier<Topology> topology;
  private final OptionParser optionParser;
  private final ReadCommands reads;
  private final WriteCommands writes;

  KeyCommands(
      Arguments arguments,
      RespWriter writer,
      RequestSettings settings,
      Dispatcher dispatcher,
      BlockingTasks blockingTasks,
      ClientRedirector redirector,
      Supplier<Topology> topology) {
    this.topology = topology;
    this.arguments = arguments;
    this.writer = writer;
    this.settings = settings;
    this.dispatcher = dispatcher;
    this.blockingTasks = blockingTasks;
    this.redirector = redirector;
    this.optionParser = new OptionParser(arguments, settings, dispatcher);
    this.reads = new ReadCommands(arguments, writer, settings, dispatcher);
    this.writes = new WriteCommands(arguments, settings, dispatcher, optionParser);
  }

  void beginPipeline() {
    optionParser.beginPipeline();
  }

  /** Returns null if the writer has the whole reply. */
  @Nullable PendingReply executeRead(ClientSession session, CommandType type) {
    if (settings.tagged) {
      return startRead(session, type);
    }
    settings.options.seenClock = session.seenClock.getClock();
    PendingReply reply = startRead(session, type);
    if (!settings.options.tokenless || settings.options.hasFallback()) {
      session.seenClock.recordCommand(reply);
    }
    return reply;
  }

  private @Nullable PendingReply startRead(ClientSession session, CommandType type) {
    optionParser.resetParser();
    int firstIndex = type.firstKeyIndex;
    int endIndex = arguments.getCount();
    settings.usesLeases = session.hasRequestedLease;
    settings.requestsAttributes = session.cachesAttributes;
    ReadFormat format;
    switch (type) {
      case GET -> format = ReadFormat.GET;
      case MGET -> format = ReadFormat.MGET;
      case EXISTS -> format = ReadFormat.EXISTS;
      case STRLEN -> format = ReadFormat.STRLEN;
      case MEMORY -> {
        checkMemoryArguments();
        format = ReadFormat.MEMORY_USAGE;
        endIndex = firstIndex + 1;
      }
      case TYPE -> format = ReadFormat.TYPE;
      case TTL, PTTL, HGET, HMGET, HGETALL, HEXISTS, HLEN, HKEYS, HVALS -> {
        format = ReadFormat.valueOf(type.name());
        endIndex = firstIndex + 1;
      }
      case KEYS -> {
        return createKeysRequest(session);
      }
      case DBSIZE -> {
        if (!settings.tagged && arguments.getCount() > 1) {
          throw type.createArityError();
        }
        optionParser.parseOptions(session, 1, false);
        if (!settings.tagged
            && sumsKeyCounts(session)
            && dispatcher.shard.hasFeatureLevel(FeatureLevel.RELEASE_0_4)
            && topology.get().resharding().appliedStep() > 0) {
          return new SlotCountRequest(
              session.connection,
              new SlotMap(topology.get()).selectCountedSlots(dispatcher.shard.getIndex()),
              createPageFactory(
                  session, new byte[] {'*'}, User.UNRESTRICTED, /* ownShardOnly= */ false));
        }
        dispatcher.reads.prepareRead(settings, session.readOnly);
        // A read replica counts its own rows, which must include all that the voter has returned.
        settings.options.quorum |= dispatcher.reads.defersToVoter(settings);
        return new KeyCountRequest(session.connection, dispatcher, blockingTasks, settings);
      }
      case CGET -> {
        format = ReadFormat.CGET;
        endIndex = firstIndex + 1;
      }
      case CMGET -> {
        format = ReadFormat.CMGET;
        endIndex = firstIndex + KeyLimits.parseKeyCount(arguments, 1);
      }
      case LEASE -> {
        session.hasRequestedLease = true;
        optionParser.parseOptions(session, 1, false);
        session.cachesAttributes = settings.maxReplyValueBytes != RequestSettings.NO_MAX_VALUE;
        LeaseCommand.executeLease(session, dispatcher.shard, settings.options, writer);
        return null;
      }
      case GENERATION -> {
        if (arguments.getCount() > 2 && arguments.matchesName(1, "LOSSES")) {
          int slot = (int) arguments.parseInteger(2, "slot", 0, Slots.SLOT_COUNT - 1);
          optionParser.parseOptions(session, 3, false);
          dispatcher.reads.prepareRead(settings, session.readOnly);
          return new SlotLossesRequest(
              session.connection.getReplies(), dispatcher, blockingTasks, settings, slot);
        }
        if (arguments.getCount() > 1 && arguments.matchesName(1, "REMOVALSTEP")) {
          optionParser.parseOptions(session, 2, false);
          writer.writeBulk(Integer.toString(topology.get().findLastRemovalStep()));
          return null;
        }
        optionParser.parseOptions(session, 1, false);
        dispatcher.reads.prepareRead(settings, session.readOnly);
        return new GenerationRequest(session.connection.getReplies(), dispatcher, settings);
      }
      case CHANGES -> {
        return createChangesRequest(session);
      }
      case CEXPLAIN -> {
        KeyLimits.getKeyLength(arguments, 1);
        optionParser.parseOptions(session, 2, false);
        session.keyOrder.observeSlot(computeSlot(1));
        dispatcher.reads.prepareRead(settings, session.readOnly);
        return new ExplainRequest(
            session.connection.getReplies(), dispatcher, settings, arguments.copyBytes(1));
      }
      default -> {
        return createScan(session, type == CommandType.CSCAN);
      }
    }
    KeyLimits.checkKeyCount(endIndex - firstIndex);
    if (format.hasMetadata()) {
      optionParser.parseKeyReadOptions(session, endIndex);
    }
    if (redirector.isRedirecting() && tryRedirectRead(session, firstIndex, endIndex)) {
      return null;
    }
    return reads.readKeys(session, format, firstIndex, endIndex);
  }

  /** The size is exact, so {@code SAMPLES} has no effect. */
  private void checkMemoryArguments() {
    boolean hasSamples = arguments.getCount() == 5 && arguments.matchesName(3, "SAMPLES");
    if (!arguments.matchesName(1, "USAGE") || (arguments.getCount() != 3 && !hasSamples)) {
      throw UnsupportedCommands.createSubcommandError(arguments, "only USAGE key [SAMPLES count]");
    }
    if (hasSamples) {
      arguments.parseInteger(4, "SAMPLES", 0, Long.MAX_VALUE);
    }
  }

  /** The client would repeat a read from the middle of a pipeline after the commands behind it. */
  private boolean tryRedirectRead(ClientSession session, int firstIndex, int endIndex) {
    if (settings.tagged || session.connection.hasLaterInput()) {
      return false;
    }
    for (int index = firstIndex; index < endIndex; index++) {
      session.keyOrder.observeSlot(computeSlot(index));
    }
    String redirect =
        redirector.findRedirect(
            session.redirectQuota,
            computeSlot(firstIndex),
            !session.keyOrder.hasForeignSlot(),
            settings.arrivalNanos);
    if (redirect != null) {
      writer.writeError(redirect);
    }
    return redirect != null;
  }

  /** A key of another shard ends the connection's redirects, even if its write is refused. */
  void observeRefusedWrite(ClientSession session, CommandType type) {
    int keyCount = settings.tagged ? 0 : CommandKeys.countKeys(type, arguments);
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      session.keyOrder.observeSlot(computeSlot(CommandKeys.getArgumentIndex(type, keyIndex)));
    }
  }

  private int computeSlot(int keyIndex) {
    return Slots.computeSlot(
        arguments.getBuffer(), arguments.getOffset(keyIndex), arguments.getLength(keyIndex));
  }

  PendingReply createWrite(ClientSession session, CommandType type) {
    return writes.createRequest(session, type);
  }

  private PendingReply createKeysRequest(ClientSession session) {
    KeyLimits.getKeyLength(arguments, 1);
    return new KeysRequest(
        session.connection,
        createPageFactory(
            session, arguments.copyBytes(1), session.getUser(), scansOwnShardOnly(session)));
  }

  /** The result creates the request for the page of keys that starts at a cursor. */
  private LongFunction<ScanRequest> createPageFactory(
      ClientSession session, byte[] pattern, User user, boolean ownShardOnly) {
    dispatcher.reads.prepareRead(settings, session.readOnly);
    RequestSettings pageSettings = settings.copySettings();
    return cursor ->
        new ScanRequest(
            session.connection.getReplies(),
            dispatcher,
            blockingTasks,
            pageSettings,
            new ScanRequest.Query(
                cursor,
                MAX_SCAN_ROW_COUNT,
                pattern,
                user,
                /* typeName= */ null,
                false,
                false,
                ownShardOnly));
  }

  private static boolean sumsKeyCounts(ClientSession session) {
    return session.name != null && session.name.endsWith(SUMMED_COUNT_NAME_SUFFIX);
  }

  private static boolean scansOwnShardOnly(ClientSession session) {
    return session.name != null && session.name.endsWith(SHARD_SCAN_NAME_SUFFIX);
  }

  private PendingReply createChangesRequest(ClientSession session) {
    ChangesRequest.Source source = ChangesRequest.Source.ANY;
    ChangeCursor cursor;
    try {
      cursor = dispatcher.shard.parseChangeCursor(new String(arguments.copyBytes(1), US_ASCII));
    } catch (IllegalArgumentException exception) {
      throw new CommandException(String.valueOf(exception.getMessage()));
    }
    long rowLimit = DEFAULT_SCAN_ROW_COUNT;
    for (int index = 2; index < arguments.getCount(); ) {
      if (arguments.getText(index).equalsIgnoreCase("COUNT")) {
        optionParser.requireValue(index);
        rowLimit = arguments.parseInteger(index + 1, "COUNT", 1, Long.MAX_VALUE);
        index += 2;
      } else if (arguments.matchesName(index, "FORMEROWNER")) {
        source = ChangesRequest.Source.FORMER_OWNER_LOG;
        index++;
      } else if (arguments.matchesName(index, "WITHATTRIBUTES")) {
        settings.requestsAttributes = true;
        index++;
      } else if (arguments.matchesName(index, "LOGONLY")) {
        source = ChangesRequest.Source.OWNER_LOG;
        index++;
      } else {
        index = optionParser.parseOption(session, index, "COUNT, WITHATTRIBUTES, ");
      }
    }
    optionParser.chargeQueuedTime(false);
    dispatcher.reads.prepareRead(settings, session.readOnly);
    settings.allowUnsettledRows();
    return new ChangesRequest(
        session.connection.getReplies(),
        dispatcher,
        blockingTasks,
        settings,
        cursor,
        (int) Math.min(rowLimit, MAX_SCAN_ROW_COUNT),
        source,
        session.getUser());
  }

  private PendingReply createScan(ClientSession session, boolean withToken) {
    long cursor = arguments.parseInteger(1, "cursor", 0, ScanRequest.END_CURSOR - 1);
    long rowLimit = DEFAULT_SCAN_ROW_COUNT;
    byte[] pattern = {'*'};
    boolean withValues = false;
    String typeName = null;
    for (int index = 2; index < arguments.getCount(); ) {
      String option = arguments.getText(index).toUpperCase(Locale.ROOT);
      if (withToken && (option.equals("WITHVALUES") || option.equals("WITHATTRIBUTES"))) {
        settings.requestsAttributes |= option.equals("WITHATTRIBUTES");
        withValues = true;
        index++;
        continue;
      }
      if (!option.equals("COUNT") && !option.equals("MATCH") && !option.equals("TYPE")) {
        index =
            optionParser.parseOption(
                session,
                index,
                withToken
                    ? "MATCH, COUNT, TYPE, WITHVALUES, WITHATTRIBUTES, "
                    : "MATCH, COUNT, TYPE, ");
        continue;
      }
      optionParser.requireValue(index);
      if (option.equals("COUNT")) {
        int minRowLimit = withToken && settings.tagged ? 0 : 1;
        rowLimit = arguments.parseInteger(index + 1, "COUNT", minRowLimit, Long.MAX_VALUE);
      } else if (option.equals("MATCH")) {
        KeyLimits.getKeyLength(arguments, index + 1);
        pattern = arguments.copyBytes(index + 1);
      } else {
        typeName = arguments.getText(index + 1);
        if (!typeName.equalsIgnoreCase("string") && !typeName.equalsIgnoreCase("hash")) {
          cursor = ScanRequest.END_CURSOR;
        }
      }
      index += 2;
    }
    optionParser.chargeQueuedTime(false);
    if (withValues) {
      EarlierImport.refuseBoundScan(settings, cursor, rowLimit);
    }
    dispatcher.reads.prepareRead(settings, session.readOnly);
    ScanRequest.Query query =
        new ScanRequest.Query(
            cursor,
            (int) Math.min(rowLimit, MAX_SCAN_ROW_COUNT),
            pattern,
            session.getUser(),
            typeName,
            withToken,
            withValues,
            !withToken && scansOwnShardOnly(session));
    return new ScanRequest(
        session.connection.getReplies(), dispatcher, blockingTasks, settings, query);
  }
}
