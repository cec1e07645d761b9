package dev.currant.server.request;

import dev.currant.core.api.RequestCallback;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import dev.currant.server.forward.ForwardedRequest;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.resp.Reply;
import dev.currant.storage.rows.RowScanner;
import dev.currant.storage.rows.ScanPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One page of a scan of the whole cluster. A cursor is {@code slot << 32 | key hash} and is valid
 * on every node; a page never crosses a shard boundary. Owned by the connection's I/O thread.
 */
public final class ScanRequest extends BarrierReply {
  public static final long END_CURSOR = (long) Slots.SLOT_COUNT << Integer.SIZE;
  private static final int ESTIMATED_KEY_BYTES = 128;

  /** What to scan. The pattern is a {@link GlobPattern}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  public record Query(
      long cursor,
      int rowLimit,
      byte[] pattern,
      boolean withToken,
      boolean withValues,
      boolean ownShardOnly) {}

  /** The elements are keys, or alternating keys and values. */
  private record Page(long nextCursor, List<byte[]> elements) {}

  private final Dispatcher dispatcher;
  private final BlockingTasks blockingTasks;
  private final RequestSettings settings;
  private final Query query;
  private final long cursor;
  private final int slot;
  private long deadlineNanos;

  public ScanRequest(
      ReplyQueue queue,
      Dispatcher dispatcher,
      BlockingTasks blockingTasks,
      RequestSettings settings,
      Query query) {
    super(queue);
    this.dispatcher = dispatcher;
    this.blockingTasks = blockingTasks;
    this.settings = settings.copySettings();
    this.query = query;
    this.cursor = skipExcludedSlots(query.cursor());
    this.slot = (int) (cursor >>> Integer.SIZE);
  }

  @Override
  protected long getSizeBytes() {
    long valueBytes = query.withValues() ? RowScanner.MAX_PAGE_BYTES : 0;
    return query.pattern().length + (long) ESTIMATED_KEY_BYTES * query.rowLimit() + valueBytes;
  }

  @Override
  protected void startRequest() {
    if (cursor == END_CURSOR) {
      completePage(new Page(0, List.of()));
      return;
    }
    long nowNanos = System.nanoTime();
    deadlineNanos = settings.computeDeadlineNanos(nowNanos);
    dispatcher.beginBatch();
    LocalReplicaView replica = dispatcher.getServingView();
    if (replica == null || !dispatcher.ownsSlot(slot)) {
      handleFailure(ErrorCode.UNAVAILABLE, dispatcher.describeRefusal(slot));
      return;
    }
    replica
        .reader()
        .awaitCurrentShard(
            dispatcher.copyOptions(settings, deadlineNanos - nowNanos),
            new RequestCallback<>() {
              @Override
              public void onSuccess(Long sessionClock) {
                scanLocalRows(replica);
              }

              @Override
              public void onFailure(ErrorCode code, String message) {
                handleFailure(code, message);
              }
            });
  }

  private void scanLocalRows(LocalReplicaView replica) {
    blockingTasks.runTask(
        () -> readPage(replica),
        page -> {
          dispatcher.mergeSessionClock(settings.token, replica);
          completePage(page);
        },
        this::handleFailure);
  }

  /** Runs on a worker thread. */
  private Page readPage(LocalReplicaView replica) throws IOException {
    int endSlot = slot;
    while (endSlot < Slots.SLOT_COUNT && dispatcher.ownsSlot(endSlot)) {
      endSlot++;
    }
    ScanPage page = replica.instance().storage().scanRows(cursor, endSlot, query.rowLimit());
    List<byte[]> elements = new ArrayList<>();
    for (Entry row : page.rows()) {
      byte[] value = row.getValue();
      if (value != null && GlobPattern.matchesPattern(query.pattern(), row.getKey())) {
        elements.add(row.getKey());
        if (query.withValues()) {
          elements.add(value);
        }
      }
    }
    return new Page(page.nextCursor() % END_CURSOR, elements);
  }

  private void handleFailure(ErrorCode code, String detail) {
    if (code != ErrorCode.UNAVAILABLE || settings.local) {
      completeError(code, detail);
      return;
    }
    RemoteCalls calls = dispatcher.getRemoteCalls();
    calls.addArgument("CSCAN");
    calls.addArgument(Long.toString(cursor));
    calls.addArgument("COUNT");
    calls.addArgument(Integer.toString(query.rowLimit()));
    calls.addArgument("MATCH");
    calls.addArgument(query.pattern());
    if (query.withValues()) {
      calls.addArgument("WITHVALUES");
    }
    calls.sendCommand(
        dispatcher.getShardIndex(slot),
        settings,
        ForwardedRequest.Kind.READ,
        deadlineNanos,
        this::receiveReply);
  }

  private void receiveReply(Reply reply) {
    ErrorCode errorCode = reply.getErrorCode();
    if (errorCode != null) {
      completeError(errorCode, reply.getText());
      return;
    }
    try {
      RemoteCalls.mergeReplyToken(settings.token, reply);
      List<byte[]> elements =
          reply.getElement(1).getElements().stream().map(Reply::getBytes).toList();
      completePage(new Page(Long.parseLong(reply.getElement(0).getText()), elements));
    } catch (IllegalArgumentException exception) {
      completeError(ErrorCode.UNAVAILABLE, RemoteCalls.describeInvalidReply(exception));
    }
  }

  private long skipExcludedSlots(long startCursor) {
    int nextSlot = (int) (startCursor >>> Integer.SIZE);
    while (query.ownShardOnly() && nextSlot < Slots.SLOT_COUNT && !dispatcher.ownsSlot(nextSlot)) {
      nextSlot++;
    }
    return Math.max(startCursor, (long) nextSlot << Integer.SIZE);
  }

  private void completePage(Page page) {
    completeWith(
        writer -> {
          writer.writeArrayHeader(query.withToken() ? 3 : 2);
          writer.writeBulkNumber(
              page.nextCursor() == 0 ? 0 : skipExcludedSlots(page.nextCursor()) % END_CURSOR);
          writer.writeArrayHeader(page.elements().size());
          page.elements().forEach(writer::writeBulk);
          if (query.withToken()) {
            writer.writeToken(settings.token);
          }
        });
  }
}
