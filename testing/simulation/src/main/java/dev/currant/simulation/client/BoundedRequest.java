package dev.currant.simulation.client;

import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.WriteFence;
import dev.currant.simulation.node.Request;
import org.jspecify.annotations.Nullable;

/** A call with the options AFTER and BEFORE, which by default allow every version. */
class BoundedRequest implements Request {
  final Call call;
  long afterClock = WriteFence.NO_AFTER_CLOCK;
  long beforeClock = WriteFence.NO_BEFORE_CLOCK;

  BoundedRequest(Call call) {
    this.call = call;
  }

  @Override
  public boolean isWrite() {
    return call.isWrite;
  }

  @Override
  public int getKeyIndex() {
    return call.keyIndex;
  }

  @Override
  public byte @Nullable [] getValue() {
    return call.getValue();
  }

  @Override
  public long getClientClockNanos() {
    return call.clientClockNanos;
  }

  @Override
  public @Nullable Update getUpdate() {
    return call.getUpdate();
  }

  @Override
  public void receiveUpdateReply(UpdateReply reply) {
    call.receiveUpdateReply(reply);
  }

  @Override
  public int getBatchId() {
    return call.batchId;
  }

  @Override
  public void copyOptionsTo(RequestOptions options) {
    call.copyOptionsTo(options);
    options.afterClock = afterClock;
    options.beforeClock = beforeClock;
  }

  @Override
  public void receiveFenceClock(long fenceClock) {
    call.receiveFenceClock(fenceClock);
  }

  @Override
  public void observeUnixMillis(long unixMillis) {
    call.observeUnixMillis(unixMillis);
  }

  @Override
  public void replyToRead(ReadResult result, long sessionClock) {
    call.replyToRead(result, sessionClock);
  }

  @Override
  public void replyToWrite(long version, long sessionClock) {
    call.replyToWrite(version, sessionClock);
  }

  @Override
  public void replyWithError(ErrorCode code, String message) {
    call.replyWithError(code, message);
  }
}
