package dev.currant.client.internal.request;

import dev.currant.client.internal.platform.ClientClock;
import dev.currant.protocol.Limits;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.routing.Times;
import org.jspecify.annotations.Nullable;

/** Encodes tagged requests with their options. One I/O thread's connections share an instance. */
public final class RequestEncoder {
  /** Above every tag of an {@code InFlightTable}. */
  public static final long LEASE_TAG = 1L << Integer.SIZE;

  /** MAXVALUE, which every release accepts, asks for the deadlines of the rows that follow. */
  private static final byte[] LEASE =
      RespEncoder.encodeArguments(
          "TAG",
          Long.toString(LEASE_TAG),
          "LEASE",
          "LOCAL",
          "MAXVALUE",
          Integer.toString(Limits.MAX_VALUE_BYTES));

  private static final byte[] TAG = RespEncoder.encodeArguments("TAG");
  private static final byte[] LOCAL = RespEncoder.encodeArguments("LOCAL");
  private static final byte[] CLOCK = RespEncoder.encodeArguments("CLOCK");
  private static final byte[] BULK = RespEncoder.encodeArguments("BULK");
  private static final byte[] DEADLINE = RespEncoder.encodeArguments("DEADLINE");
  private static final byte[] SESSION = RespEncoder.encodeArguments("SESSION");

  /** TAG, DEADLINE, CLOCK and SESSION with one operand each. */
  private static final int COMMON_ARGUMENT_COUNT = 8;

  private static final int MAX_RETAINED_BYTES = 4 << 20;

  public final RespEncoder writer = new RespEncoder(MAX_RETAINED_BYTES);
  private final RespEncoder clockWriter = new RespEncoder();
  private final ReadOptionEncoder readOptionEncoder = new ReadOptionEncoder();
  private byte[] encodedClock = new byte[0];
  private long sendNanos;

  /** The last read of this chunk whose options were encoded, and their range in the writer. */
  private @Nullable Request suffixRead;

  private long suffixTimeoutMillis;
  private int suffixStart;
  private int suffixLength;

  /** Starts the bytes of one system call, whose requests all carry the time {@code nowNanos}. */
  public void startChunk(long nowNanos) {
    sendNanos = nowNanos;
    writer.clearBytes();
    suffixRead = null;

    clockWriter.writeRaw(CLOCK);
    clockWriter.writeBulkNumber(nowNanos);
    encodedClock = clockWriter.removeBytes(0);
  }

  public void encodeLeaseRequest() {
    writer.writeArrayHeader(8);
    writer.writeRaw(LEASE);
    writer.writeRaw(encodedClock);
  }

  public void encodeRequest(Request request, int tag) {
    long timeoutMillis = ClientClock.convertToMillis(request.deadlineNanos - sendNanos);
    if (!request.isRead()) {
      // Whole milliseconds keep the options of a chunk equal, which the node then parses once.
      long timeoutNanos = (timeoutMillis - 1) * Times.NANOS_PER_MILLI;
      request.owner.setExpiry(request, timeoutNanos, sendNanos);
    }
    int optionCount =
        request.isRead()
            ? ReadOptionEncoder.countArguments(request.options) + request.countFallbackArguments()
            : countWriteArguments(request);
    optionCount += request.allowsForwarding ? 0 : 1;
    writer.writeArrayHeader(COMMON_ARGUMENT_COUNT + request.getArgumentCount() + optionCount);
    writer.writeRaw(TAG);
    writer.writeBulkNumber(tag);
    request.encodeCommand(writer);
    if (suffixRead != null
        && timeoutMillis == suffixTimeoutMillis
        && hasEqualOptions(request, suffixRead)) {
      writer.writeRaw(writer.getBuffer(), suffixStart, suffixLength);
      return;
    }
    int optionStart = writer.getSize();
    encodeOptions(request, timeoutMillis);
    if (request.isRead() && request.countFallbackArguments() == 0) {
      suffixRead = request;
      suffixTimeoutMillis = timeoutMillis;
      suffixStart = optionStart;
      suffixLength = writer.getSize() - optionStart;
    }
  }

  /** All calls of a chunk began before it, so the token of its first read serves the others too. */
  @SuppressWarnings("ReferenceEquality") // Callers reuse their options.
  private static boolean hasEqualOptions(Request request, Request read) {
    return request.isRead()
        && request.options == read.options
        && request.session == read.session
        && request.countFallbackArguments() == 0
        && request.allowsForwarding == read.allowsForwarding
        && request.checksVersions() == read.checksVersions();
  }

  private void encodeOptions(Request request, long timeoutMillis) {
    if (request.isRead()) {
      readOptionEncoder.encodeOptions(request.options, writer);
      request.encodeFallback(writer, sendNanos);
    } else {
      encodeWriteOptions(request);
    }
    writer.writeRaw(DEADLINE);
    writer.writeBulkNumber(timeoutMillis);
    if (!request.allowsForwarding) {
      writer.writeRaw(LOCAL);
    }
    writer.writeRaw(encodedClock);
    writer.writeRaw(SESSION);
    writer.writeBulk(
        request.session.encodeShardToken(request.getShard(), request.checksVersions()));
  }

  private static int countWriteArguments(Request write) {
    return (write.options.isBulk() ? 1 : 0) + write.countWriteOptions();
  }

  private void encodeWriteOptions(Request write) {
    if (write.options.isBulk()) {
      writer.writeRaw(BULK);
    }

    write.encodeWriteOptions(writer);
  }
}
