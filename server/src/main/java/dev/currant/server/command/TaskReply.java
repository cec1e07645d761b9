package dev.currant.server.command;

import dev.currant.server.io.ReplyQueue;
import dev.currant.server.request.BarrierReply;
import dev.currant.server.request.BlockingTasks;
import dev.currant.server.resp.RespWriter;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;

/** A reply whose content another thread computes. Owned by the connection's I/O thread. */
final class TaskReply<T> extends BarrierReply {
  static final int ESTIMATED_BYTES = 16 << 10;

  private final BlockingTasks tasks;
  private final Callable<T> task;
  private final BiConsumer<RespWriter, T> resultEncoder;

  TaskReply(
      ReplyQueue queue,
      BlockingTasks tasks,
      Callable<T> task,
      BiConsumer<RespWriter, T> resultEncoder) {
    super(queue);
    this.tasks = tasks;
    this.task = task;
    this.resultEncoder = resultEncoder;
  }

  @Override
  protected long getSizeBytes() {
    return ESTIMATED_BYTES;
  }

  @Override
  protected void startRequest() {
    tasks.runTask(
        task,
        result -> completeWith(writer -> resultEncoder.accept(writer, result)),
        this::completeError);
  }
}
