package dev.currant.server.forward;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.WriteFence;
import dev.currant.server.resp.Reply;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One command for another node. The shard's router owns it once it is submitted. */
public final class ForwardedRequest {
  /** How a command may be repeated, and where its reply shows a refusal. */
  public enum Kind {
    READ,
    /** A {@code CMGET}, which a node refuses item by item. */
    PAGE,
    /** Must never be executed twice. */
    WRITE,
    /** A write that goes only to the region's voter, whose link keeps such writes in order. */
    ORDERED_WRITE
  }

  final byte[] encodedArguments;
  final int argumentCount;
  final boolean write;
  final boolean ordered;
  private final boolean page;
  final long deadlineNanos;
  final Consumer<Reply> callback;

  /** Whether a read goes to the region's voter, or else to any node by quorum. */
  public boolean monotonic;

  /** For an ordered write: the hash of its key. */
  public long keyHash;

  /** For a write that its client can give up: whether it has. Thread-safe. */
  public @Nullable BooleanSupplier abandonmentCheck;

  boolean cancellationSent;

  /** Whether an ordered write is followed by another of its key, and so cannot be sent again. */
  boolean hasSuccessor;

  long id;

  /** Bit sets of links: those that it was sent on, and those that may still reply. */
  int triedLinks;

  int awaitedLinks;

  /** The voters that refused a {@code CHANGES} because their log starts after its cursor. */
  int expiredCursorCount;

  long sentNanos;

  /** For a write: until when its last attempt may be stamped, in local time and the shard's. */
  long expiryNanos;

  long beforeClock = WriteFence.NO_BEFORE_CLOCK;

  @Nullable Future<?> deadlineTimer;
  String lastRefusal = "";

  /**
   * Creates a request to which the router adds {@code TAG}, {@code LOCAL}, {@code DEADLINE} and
   * {@code CLOCK}, and for a write {@code AFTER} and {@code BEFORE}.
   *
   * @param encodedArguments {@code argumentCount} bulk strings, starting with the command's name
   * @param callback runs once, on the router's thread
   */
  public ForwardedRequest(
      byte[] encodedArguments,
      int argumentCount,
      Kind kind,
      long deadlineNanos,
      Consumer<Reply> callback) {
    this.encodedArguments = encodedArguments;
    this.argumentCount = argumentCount;
    this.ordered = kind == Kind.ORDERED_WRITE;
    this.write = ordered || kind == Kind.WRITE;
    this.page = kind == Kind.PAGE;
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
  }

  boolean isAbandoned() {
    return abandonmentCheck != null && abandonmentCheck.getAsBoolean();
  }

  /** Returns the {@code UNAVAILABLE} error that calls for another replica, or null. */
  @Nullable Reply findRefusal(Reply reply) {
    List<Reply> candidates =
        page && reply.getErrorCode() == null ? reply.getElement(0).getElements() : List.of(reply);
    for (Reply candidate : candidates) {
      if (candidate.getErrorCode() == ErrorCode.UNAVAILABLE) {
        return candidate;
      }
    }
    return null;
  }
}
