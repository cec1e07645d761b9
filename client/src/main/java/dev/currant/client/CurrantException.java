package dev.currant.client;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorReason;

/**
 * A failed call. Catch a nested subclass or switch on {@link #getCode()}.
 *
 * <p>Instances have no stack trace: they are created on an I/O thread, possibly at the full request
 * rate. A blocking call rethrows the same instance.
 */
public abstract sealed class CurrantException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final ErrorReason reason;

  private CurrantException(ErrorCode code, String detail) {
    super(code + " " + detail, null, false, false);
    this.code = code;
    this.reason = ErrorReason.parseDetail(detail);
  }

  /** Returns an instance of the subclass for {@code code}. */
  public static CurrantException createForCode(ErrorCode code, String detail) {
    return switch (code) {
      case DEADLINE -> new DeadlineException(detail);
      case UNAVAILABLE, LOADING -> new UnavailableException(detail);
      case UNKNOWN -> new UnknownOutcomeException(detail);
      case BUSY -> new BusyException(detail);
      case NOAUTH, NOPERM -> new AuthenticationException(code, detail);
      case CONFLICT -> new ConflictException(detail);
      case WRONGTYPE -> new WrongTypeException(detail);
      case ERR -> new InvalidRequestException(detail);
    };
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns {@link ErrorReason#OTHER} unless the cause is one that a caller may act on. */
  public ErrorReason getReason() {
    return reason;
  }

  /** A read did not reach its confidence before the deadline. */
  public static final class DeadlineException extends CurrantException {
    private static final long serialVersionUID = 1;

    DeadlineException(String detail) {
      super(ErrorCode.DEADLINE, detail);
    }
  }

  /** No replica accepted the request. Such a write never appears, so it is safe to repeat. */
  public static final class UnavailableException extends CurrantException {
    private static final long serialVersionUID = 1;

    UnavailableException(String detail) {
      super(ErrorCode.UNAVAILABLE, detail);
    }
  }

  /** A write was sent but not confirmed. It may still appear. */
  public static final class UnknownOutcomeException extends CurrantException {
    private static final long serialVersionUID = 1;

    UnknownOutcomeException(String detail) {
      super(ErrorCode.UNKNOWN, detail);
    }
  }

  /** The node or this client is overloaded and did nothing. Repeat the call after a delay. */
  public static final class BusyException extends CurrantException {
    private static final long serialVersionUID = 1;

    BusyException(String detail) {
      super(ErrorCode.BUSY, detail);
    }
  }

  /** The password is missing or wrong, or its role does not permit the call. */
  public static final class AuthenticationException extends CurrantException {
    private static final long serialVersionUID = 1;

    AuthenticationException(ErrorCode code, String detail) {
      super(code, detail);
    }
  }

  /** An update's minimum, maximum, version or sequence condition failed. Nothing was done. */
  public static final class ConflictException extends CurrantException {
    private static final long serialVersionUID = 1;

    ConflictException(String detail) {
      super(ErrorCode.CONFLICT, detail);
    }
  }

  /** The call needs a string and the key has a hash, or the reverse. Nothing was done. */
  public static final class WrongTypeException extends CurrantException {
    private static final long serialVersionUID = 1;

    WrongTypeException(String detail) {
      super(ErrorCode.WRONGTYPE, detail);
    }
  }

  /** The request is malformed or past a size limit. Nothing was done. */
  public static final class InvalidRequestException extends CurrantException {
    private static final long serialVersionUID = 1;

    InvalidRequestException(String detail) {
      super(ErrorCode.ERR, detail);
    }
  }
}
