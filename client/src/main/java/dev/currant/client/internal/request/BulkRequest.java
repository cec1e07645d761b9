package dev.currant.client.internal.request;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.resp.ReplyElements;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import dev.currant.protocol.Versions;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A CMSET or CMDEL for rows of one shard with distinct keys. Its future never fails. */
public final class BulkRequest extends Request {
  private static final RequestOptions OPTIONS =
      RequestOptions.DEFAULT.withDeadline(BulkWriter.WRITE_DEADLINE).withBulk(true);
  private static final byte[] CMSET = RespEncoder.encodeArguments("CMSET");
  private static final byte[] CMDEL = RespEncoder.encodeArguments("CMDEL");
  private static final byte[] BACKFILL = RespEncoder.encodeArguments("BACKFILL");
  private static final byte[] IGNORELOSSES = RespEncoder.encodeArguments("IGNORELOSSES");
  private static final byte[] MAXVERSION = RespEncoder.encodeArguments("MAXVERSION");

  public final List<BulkRow> rows;

  /** By row; null for a committed one. Valid once the future is complete. */
  public final @Nullable CurrantException[] errors;

  public long highestVersion;

  /** The error of the request as a whole, which every row then has. */
  public @Nullable CurrantException failure;

  private final CallFuture<BulkRequest> future = new CallFuture<>(/* executor= */ null);

  public BulkRequest(Owner owner, SessionTokens session, List<BulkRow> rows, int sizeBytes) {
    this(owner, session, rows, sizeBytes, OPTIONS);
  }

  /** Creates a request whose deadline is at most {@code maxTimeoutNanos} after {@code nowNanos}. */
  public BulkRequest(
      Owner owner,
      SessionTokens session,
      List<BulkRow> rows,
      int sizeBytes,
      long nowNanos,
      long maxTimeoutNanos) {
    this(owner, session, rows, sizeBytes, limitDeadline(maxTimeoutNanos));
    deadlineNanos = Math.min(deadlineNanos, nowNanos + maxTimeoutNanos);
  }

  private BulkRequest(
      Owner owner,
      SessionTokens session,
      List<BulkRow> rows,
      int sizeBytes,
      RequestOptions options) {
    super(owner, session, options, sizeBytes);
    this.rows = rows;
    this.errors = new @Nullable CurrantException[rows.size()];
  }

  private static RequestOptions limitDeadline(long maxTimeoutNanos) {
    long millis =
        Math.min(OPTIONS.getDeadlineMillis(), TimeUnit.NANOSECONDS.toMillis(maxTimeoutNanos));
    return OPTIONS.withDeadline(Duration.ofMillis(Math.max(1, millis)));
  }

  @Override
  public Operation getOperation() {
    return Operation.BULK_WRITE;
  }

  @Override
  public CallFuture<BulkRequest> getFuture() {
    return future;
  }

  @Override
  public boolean isRead() {
    return false;
  }

  @Override
  int getArgumentCount() {
    return (isConditional() ? 2 : 0)
        + (hasAttributes() ? 2 : 0)
        + switch (rows.get(0).kind) {
          case WRITE -> 2 + 2 * rows.size();
          case BACKFILL -> 3 + 2 * rows.size();
          case BACKFILL_IGNORING_LOSSES -> 4 + 2 * rows.size();
          case DELETE -> 2 + rows.size();
        };
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    BulkRow.Kind kind = rows.get(0).kind;
    writer.writeRaw(kind == BulkRow.Kind.DELETE ? CMDEL : CMSET);
    writer.writeBulkNumber(rows.size());
    for (BulkRow row : rows) {
      writer.writeBulk(row.key);
      if (kind != BulkRow.Kind.DELETE) {
        writer.writeBulk(row.value);
      }
    }
    if (hasAttributes()) {
      writer.writeRaw(
          RespEncoder.encodeArguments(
              "ATTRIBUTES",
              rows.stream()
                  .map(row -> row.attributes.formatText())
                  .collect(Collectors.joining(","))));
    }
    if (kind.isBackfill()) {
      writer.writeRaw(BACKFILL);
    }
    if (kind == BulkRow.Kind.BACKFILL_IGNORING_LOSSES) {
      writer.writeRaw(IGNORELOSSES);
    }
    if (isConditional()) {
      writer.writeRaw(MAXVERSION);
      writer.writeBulkNumber(rows.get(0).maxReplacedVersion);
    }
  }

  private boolean hasAttributes() {
    return rows.stream().anyMatch(row -> !row.attributes.isEmpty());
  }

  private boolean isConditional() {
    return rows.get(0).maxReplacedVersion != Versions.MAX_VERSION;
  }

  /** The request moves to another replica only if this one accepted none of its rows. */
  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(2);
    reader.expectArray(errors.length);
    int unavailableCount = 0;
    for (int index = 0; index < errors.length; index++) {
      CurrantException error = ReplyElements.pollError(reader);
      errors[index] = error;
      if (error == null) {
        highestVersion = Math.max(highestVersion, reader.readVersion());
      } else if (error.getCode() == ErrorCode.UNAVAILABLE) {
        unavailableCount++;
      }
    }
    reader.readTokenWith(getShardToken()::mergeText);
    return unavailableCount == errors.length ? errors[0] : null;
  }

  @Override
  public void visitWrittenSlots(IntConsumer action) {
    rows.forEach(row -> action.accept(Slots.computeSlot(row.key)));
  }

  @Override
  public boolean hasUnknownRows() {
    return Arrays.stream(errors)
        .anyMatch(CurrantException.UnknownOutcomeException.class::isInstance);
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    failure = error;
    if (error != null) {
      Arrays.fill(errors, error);
    }
    for (int index = 0; index < errors.length; index++) {
      rows.get(index).finishAttempt(errors[index]);
    }
    future.complete(this);
  }
}
