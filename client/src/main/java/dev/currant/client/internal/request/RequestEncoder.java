package dev.currant.client.internal.request;

import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.resp.RespWriter;

/** Encodes tagged requests with their options. One I/O thread's connections share an instance. */
public final class RequestEncoder {
  /** Above every tag of an {@code InFlightTable}. */
  public static final long LEASE_TAG = 1L << Integer.SIZE;

  private static final byte[] LEASE =
      RespWriter.encodeArguments("TAG", Long.toString(LEASE_TAG), "LEASE", "LOCAL");
  private static final byte[] TAG = RespWriter.encodeArguments("TAG");
  private static final byte[] LOCAL = RespWriter.encodeArguments("LOCAL");
  private static final byte[] CLOCK = RespWriter.encodeArguments("CLOCK");
  private static final byte[] BULK = RespWriter.encodeArguments("BULK");
  private static final byte[] AFTER = RespWriter.encodeArguments("AFTER");
  private static final byte[] BEFORE = RespWriter.encodeArguments("BEFORE");
  private static final byte[] DEADLINE = RespWriter.encodeArguments("DEADLINE");
  private static final byte[] SESSION = RespWriter.encodeArguments("SESSION");

  /** TAG, DEADLINE, CLOCK and SESSION with one operand each. */
  private static final int COMMON_ARGUMENT_COUNT = 8;

  public final RespWriter writer = new RespWriter();
  private final RespWriter clockWriter = new RespWriter();
  private final ReadOptionEncoder readOptionEncoder = new ReadOptionEncoder();
  private byte[] encodedClock = new byte[0];
  private long sendNanos;

  /** Starts the bytes of one system call, whose requests all carry the time {@code nowNanos}. */
  public void startChunk(long nowNanos) {
    sendNanos = nowNanos;
    writer.clearBuffer();
    clockWriter.clearBuffer();
    clockWriter.writeEncoded(CLOCK);
    clockWriter.writeArgument(nowNanos);
    encodedClock = clockWriter.copyBytes();
  }

  public void encodeLeaseRequest() {
    writer.writeArrayHeader(6);
    writer.writeEncoded(LEASE);
    writer.writeEncoded(encodedClock);
  }

  public void encodeRequest(Request request, int tag) {
    long timeoutMillis = ClientClock.convertToMillis(request.deadlineNanos - sendNanos);
    if (!request.isRead()) {
      // Whole milliseconds keep the options of a chunk equal, which the node then parses once.
      long timeoutNanos = (timeoutMillis - 1) * ClientClock.NANOS_PER_MILLI;
      request.owner.setExpiry(request, timeoutNanos, sendNanos);
    }
    int optionCount =
        request.isRead()
            ? ReadOptionEncoder.countArguments(request.options)
            : countWriteArguments(request);
    optionCount += request.allowsForwarding ? 0 : 1;
    writer.writeArrayHeader(COMMON_ARGUMENT_COUNT + request.getArgumentCount() + optionCount);
    writer.writeEncoded(TAG);
    writer.writeArgument(tag);
    request.encodeCommand(writer);
    if (request.isRead()) {
      readOptionEncoder.encodeOptions(request.options, writer);
    } else {
      encodeWriteOptions(request);
    }
    writer.writeEncoded(DEADLINE);
    writer.writeArgument(timeoutMillis);
    if (!request.allowsForwarding) {
      writer.writeEncoded(LOCAL);
    }
    writer.writeEncoded(encodedClock);
    writer.writeEncoded(SESSION);
    writer.writeArgument(
        request.session.encodeShardToken(request.getShard(), request.checksVersions()));
  }

  private static int countWriteArguments(Request write) {
    return (write.options.isBulk() ? 1 : 0) + (write.hasVersionBounds() ? 4 : 0);
  }

  private void encodeWriteOptions(Request write) {
    if (write.options.isBulk()) {
      writer.writeEncoded(BULK);
    }
    if (write.hasVersionBounds()) {
      writer.writeEncoded(AFTER);
      writer.writeArgument(write.getShard().writeFence.getAfterClock());
      writer.writeEncoded(BEFORE);
      writer.writeArgument(write.beforeClock);
    }
  }
}
