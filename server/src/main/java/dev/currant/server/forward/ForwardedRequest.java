package dev.currant.server.forward;

import dev.currant.server.resp.Reply;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One command for another node. The shard's router owns it once it is submitted. */
public final class ForwardedRequest {
  final byte[] encodedArguments;
  final int argumentCount;
  final boolean write;
  final long deadlineNanos;
  final Consumer<Reply> callback;

  long id;

  /** Bit sets of links: those that it was sent on, and those that may still reply. */
  int triedLinks;

  int awaitedLinks;

  @Nullable Future<?> deadlineTimer;
  String lastRefusal = "";

  /**
   * Creates a request to which the router adds {@code TAG}, {@code LOCAL}, {@code DEADLINE} and
   * {@code CLOCK}.
   *
   * @param encodedArguments {@code argumentCount} bulk strings, starting with the command's name
   * @param write whether the command must never be executed twice
   * @param callback runs once, on the router's thread
   */
  public ForwardedRequest(
      byte[] encodedArguments,
      int argumentCount,
      boolean write,
      long deadlineNanos,
      Consumer<Reply> callback) {
    this.encodedArguments = encodedArguments;
    this.argumentCount = argumentCount;
    this.write = write;
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
  }
}
