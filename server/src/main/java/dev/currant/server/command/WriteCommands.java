package dev.currant.server.command;

import dev.currant.core.api.Replica;
import dev.currant.core.sequencer.UpdateCoordinator;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateCodec;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.server.io.PendingReply;
import dev.currant.server.request.BatchWriteRequest;
import dev.currant.server.request.Dispatcher;
import dev.currant.server.request.EarlierImport;
import dev.currant.server.request.LocalReplicaView;
import dev.currant.server.request.RequestSettings;
import dev.currant.server.request.UpdateGroup;
import dev.currant.server.request.UpdateRequest;
import dev.currant.server.request.UpdateRequest.Envelope;
import dev.currant.server.request.WriteRequest;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/** The syntax of the commands that write or update keys. Owned by one I/O thread. */
final class WriteCommands {
  /** Under write overload, a connection may have this much of tagged requests in progress. */
  private static final long MAX_TAGGED_BYTES_UNDER_OVERLOAD = 64 << 10;

  /** Under overload, an update waits for at most these fractions of its timeout. */
  private static final int UPDATE_WAIT_DIVISOR = 3;

  private static final int HEAVY_WRITER_WAIT_DIVISOR = 8;

  private final Arguments arguments;
  private final RequestSettings settings;
  private final Dispatcher dispatcher;
  private final OptionParser optionParser;
  private final UpdateParser updateParser;
  private final WriteOperands operands;

  WriteCommands(
      Arguments arguments,
      RequestSettings settings,
      Dispatcher dispatcher,
      OptionParser optionParser) {
    this.arguments = arguments;
    this.settings = settings;
    this.dispatcher = dispatcher;
    this.optionParser = optionParser;
    this.updateParser = new UpdateParser(arguments, dispatcher.getClock());
    this.operands = new WriteOperands(arguments, updateParser, optionParser);
  }

  /** Validates the whole command before anything is written. */
  PendingReply createRequest(ClientSession session, CommandType type) {
    optionParser.resetParser();
    KeyLimits.getKeyLength(arguments, type.firstKeyIndex);
    if (type == CommandType.CSET && AttributeList.isPresent(arguments, 3)) {
      return createPlainWrites(session, type, 3);
    }
    return switch (type) {
      case MSET, DEL, UNLINK, CMSET, CMDEL -> createMultiKeyWrite(session, type);
      case CSET, CDEL, CINCRBY ->
          createSingleWrite(session, type, operands.parseUpdate(session, type), Envelope.VERSION);
      case CUPDATE -> createNestedUpdate(session);
      case UPDATEGROUP -> createForwardedGroup(session);
      default ->
          createSingleWrite(
              session,
              type,
              updateParser.parseUpdate(type, 2, arguments.getCount()),
              Envelope.NONE);
    };
  }

  private PendingReply createMultiKeyWrite(ClientSession session, CommandType type) {
    boolean hasValues = type == CommandType.MSET || type == CommandType.CMSET;
    int step = hasValues ? 2 : 1;
    int firstIndex = type.firstKeyIndex;
    boolean hasCount = type == CommandType.CMSET || type == CommandType.CMDEL;
    int endIndex =
        hasCount
            ? firstIndex + step * KeyLimits.parseKeyCount(arguments, step)
            : arguments.getCount();
    if ((endIndex - firstIndex) % step != 0) {
      throw type.createArityError();
    }
    KeyLimits.checkKeyCount((endIndex - firstIndex) / step);
    return createPlainWrites(session, type, endIndex);
  }

  /** Parses the keys and values before {@code endIndex}, and the options from there on. */
  private PendingReply createPlainWrites(ClientSession session, CommandType type, int endIndex) {
    boolean hasValues =
        type == CommandType.MSET || type == CommandType.CMSET || type == CommandType.CSET;
    int step = hasValues ? 2 : 1;
    int firstIndex = type.firstKeyIndex;
    List<KeyAttributes> attributeList = List.of();
    if (hasValues && AttributeList.isPresent(arguments, endIndex)) {
      requireFinalizedUpgrade();
      attributeList = AttributeList.parseList(arguments, firstIndex, endIndex);
    }
    optionParser.parseOptions(session, attributeList.isEmpty() ? endIndex : endIndex + 2, true);
    for (int index = firstIndex; index < endIndex; index += step) {
      KeyLimits.getKeyLength(arguments, index);
    }
    checkPlainWrite(
        session, hasValues && attributeList.stream().noneMatch(KeyAttributes::isDeleted));

    if ((type == CommandType.CMSET || type == CommandType.CMDEL)
        && settings.tagged
        && settings.options.bulk
        && settings.options.maxReplacedVersion == Versions.MAX_VERSION) {
      BatchWriteRequest batched =
          new BatchWriteRequest(
              session.connection.getReplies(), dispatcher, session.keyOrder, settings);
      if (batched.tryAddRows(arguments, firstIndex, endIndex, hasValues, attributeList)) {
        return batched;
      }
    }

    WriteRequest request = createWriteRequest(session, type);
    for (int index = firstIndex; index < endIndex; index += step) {
      KeyAttributes attributes =
          attributeList.isEmpty()
              ? KeyAttributes.NONE
              : attributeList.get((index - firstIndex) / step);
      request.addKey(
          arguments.copyBytes(index),
          hasValues && !attributes.isDeleted() ? arguments.copyBytes(index + 1) : null,
          attributes);
    }
    return request;
  }

  /** A write that does not depend on the current row needs no sequencer. */
  private PendingReply createSingleWrite(
      ClientSession session, CommandType type, Update update, Envelope envelope) {
    byte[] key = arguments.copyBytes(1);
    if (!(update instanceof Update.Replace replace && isPlainWrite(replace))) {
      return createUpdateRequest(session, type, key, List.of(update), envelope);
    }

    checkPlainWrite(session, replace.value() != null);
    if (replace.value() != null) {
      EarlierImport.refuseCheckpointWrite(dispatcher.shard, key);
    }
    if (replace.expiry().setsDeadline()) {
      requireFinalizedUpgrade();
    }
    settings.expiry = replace.expiry();
    WriteRequest request = createWriteRequest(session, type);
    request.addKey(key, replace.value(), KeyAttributes.NONE);
    return request;
  }

  private static boolean isPlainWrite(Update.Replace replace) {
    return replace.isBlindWrite() && replace.sequence() == KeyState.NO_SEQUENCE;
  }

  private void checkPlainWrite(ClientSession session, boolean hasValues) {
    if (settings.options.backfill && !hasValues) {
      throw new CommandException("a delete cannot have the option BACKFILL");
    } else if (settings.options.requestId != 0) {
      throw new CommandException("only an atomic update can have the option REQUESTID");
    }
    refuseExcessWrite(session);
  }

  private WriteRequest createWriteRequest(ClientSession session, CommandType type) {
    WriteRequest.Format format =
        switch (type) {
          case CSET, CDEL -> WriteRequest.Format.VERSION;
          case CMSET, CMDEL -> WriteRequest.Format.VERSION_PER_KEY;
          case DEL, UNLINK -> WriteRequest.Format.EXISTING_COUNT;
          default -> WriteRequest.Format.STATUS;
        };
    if (format == WriteRequest.Format.EXISTING_COUNT) {
      dispatcher.reads.prepareRead(settings, session.readOnly);
      // The delete replaces the counted row before the reply.
      settings.allowUnsettledRows();
    }
    return new WriteRequest(
        session.connection.getReplies(), dispatcher, session.keyOrder, settings, format);
  }

  /** Parses {@code CUPDATE count command key operand... [options]}. */
  private PendingReply createNestedUpdate(ClientSession session) {
    int nestedCount = (int) arguments.parseInteger(1, "count", 2, arguments.getCount() - 2);
    CommandType type = CommandType.NAMES.findConstant(arguments, 2);
    if (type == null) {
      throw new CommandException("unknown update command " + arguments.quoteText(2));
    } else if (!type.acceptsArgumentCount(nestedCount)) {
      throw type.createArityError();
    }

    Update update = updateParser.parseUpdate(type, 4, 2 + nestedCount);
    optionParser.parseOptions(session, 2 + nestedCount, true);
    return createUpdateRequest(
        session, type, arguments.copyBytes(3), List.of(update), Envelope.VERSION);
  }

  /** Parses {@code UPDATEGROUP key count chunk... [options]}. */
  private PendingReply createForwardedGroup(ClientSession session) {
    int endIndex = 3 + (int) arguments.parseInteger(2, "count", 1, arguments.getCount() - 3);
    optionParser.parseOptions(session, endIndex, true);
    ByteArrayOutputStream encoded = new ByteArrayOutputStream(arguments.getLength(3));
    for (int index = 3; index < endIndex; index++) {
      encoded.write(arguments.getBuffer(), arguments.getOffset(index), arguments.getLength(index));
      checkUpdateSize(encoded.size());
    }

    List<Update> updates;
    try {
      updates = UpdateCodec.decodeUpdates(ByteBuffer.wrap(encoded.toByteArray()));
    } catch (IllegalArgumentException exception) {
      throw new CommandException("UPDATEGROUP: " + exception.getMessage());
    }
    if (updates.isEmpty() || updates.size() > UpdateGroup.MAX_UPDATE_COUNT) {
      throw new CommandException(
          "UPDATEGROUP has %d updates; it must have from 1 to %d"
              .formatted(updates.size(), UpdateGroup.MAX_UPDATE_COUNT));
    }
    return createUpdateRequest(
        session, CommandType.UPDATEGROUP, arguments.copyBytes(1), updates, Envelope.GROUP);
  }

  private PendingReply createUpdateRequest(
      ClientSession session,
      CommandType type,
      byte[] key,
      List<Update> updates,
      Envelope envelope) {
    if (settings.options.bulk || settings.options.backfill) {
      throw new CommandException("an atomic update cannot have BULK, BACKFILL or MAXVERSION");
    } else if (settings.options.firstAfterClock != 0 && settings.options.requestId == 0) {
      throw new CommandException("option FIRSTAFTER needs REQUESTID");
    }
    requireFinalizedUpgrade();
    if (updates.stream().anyMatch(Update.Store.class::isInstance)
        && !dispatcher.shard.hasFeatureLevel(FeatureLevel.RELEASE_0_4)) {
      // The node may be about to learn the level from its peers.
      throw new CommandException(ErrorCode.UNAVAILABLE, "CSTORE needs feature level 3");
    }
    checkUpdateSize(UpdateGroup.measureUpdates(updates));
    refuseExcessWrite(session);
    refuseExcessUpdate(session, key);

    UpdateRequest request =
        new UpdateRequest(
            session.connection.getReplies(),
            dispatcher,
            session.keyOrder,
            settings,
            UpdateParser.selectFormat(type, updates.getFirst()),
            envelope);
    request.setUpdates(key, updates);
    return request;
  }

  private void requireFinalizedUpgrade() {
    dispatcher.shard.requireFinalizedUpgrade("atomic updates, expiry and hashes");
  }

  private static void checkUpdateSize(int sizeBytes) {
    if (sizeBytes > Limits.MAX_UPDATE_BYTES) {
      throw new CommandException(
          "update has %d bytes; the limit is %d".formatted(sizeBytes, Limits.MAX_UPDATE_BYTES));
    }
  }

  /** A refusal here involves no other thread, and covers all keys or none. */
  private void refuseExcessWrite(ClientSession session) {
    LocalReplicaView view = dispatcher.shard.getServingView();
    if (isHeavyTaggedWriter(session)
        && view != null
        && view.instance().replica().isOverloadedByWrites()) {
      session.connection.countRefusal();
      throw new CommandException(ErrorCode.BUSY, "too many writes are in progress");
    }
  }

  /**
   * Waiting updates add no goodput, but the garbage collector must trace them. A retry must learn
   * the outcome of its first attempt.
   */
  private void refuseExcessUpdate(ClientSession session, byte[] key) {
    LocalReplicaView view = dispatcher.shard.getServingView();
    if (view == null || settings.options.firstAfterClock != 0) {
      return;
    }
    Replica replica = view.instance().replica();
    int divisor = isHeavyTaggedWriter(session) ? HEAVY_WRITER_WAIT_DIVISOR : UPDATE_WAIT_DIVISOR;
    if (replica.predictUpdateWaitNanos() > settings.options.timeoutNanos / divisor
        && replica.isOverloadedByUpdates()
        && dispatcher.shard.ownsSlot(Slots.computeSlot(key))) {
      session.connection.countRefusal();
      throw new CommandException(ErrorCode.BUSY, UpdateCoordinator.FULL_WINDOW_MESSAGE);
    }
  }

  private boolean isHeavyTaggedWriter(ClientSession session) {
    return settings.tagged
        && !settings.options.bulk
        && session.connection.getReplies().getTaggedBytes() > MAX_TAGGED_BYTES_UNDER_OVERLOAD;
  }
}
