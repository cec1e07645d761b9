package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import org.jspecify.annotations.Nullable;

/** The result or the error of one read or write. Immutable. */
final class Outcome {
  final @Nullable ErrorCode errorCode;
  final String errorDetail;
  final long version;
  final byte @Nullable [] value;
  final int confidenceBillionths;
  final ReadPath path;

  private Outcome(
      @Nullable ErrorCode errorCode,
      String errorDetail,
      long version,
      byte @Nullable [] value,
      int confidenceBillionths,
      ReadPath path) {
    this.errorCode = errorCode;
    this.errorDetail = errorDetail;
    this.version = version;
    this.value = value;
    this.confidenceBillionths = confidenceBillionths;
    this.path = path;
  }

  static Outcome createRead(
      long version, byte @Nullable [] value, int confidenceBillionths, ReadPath path) {
    return new Outcome(null, "", version, value, confidenceBillionths, path);
  }

  static Outcome createWrite(long version) {
    return createRead(version, null, 0, ReadPath.QUORUM);
  }

  static Outcome createFailure(ErrorCode code, String detail) {
    return new Outcome(code, detail, 0, null, 0, ReadPath.QUORUM);
  }

  boolean isFailure() {
    return errorCode != null;
  }
}
