package dev.currant.server.request;

import dev.currant.core.spi.Row;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import org.jspecify.annotations.Nullable;

/** The result or the error of one read or write. Immutable. */
final class Outcome {
  final @Nullable ErrorCode errorCode;
  final String errorDetail;
  final long version;

  /** Null if the key has no value, or if the read omitted it. */
  final byte @Nullable [] value;

  /** {@link Row#NO_VALUE} if the key has no value. */
  final int valueLength;

  final int confidenceBillionths;
  final ReadPath path;

  private Outcome(
      @Nullable ErrorCode errorCode,
      String errorDetail,
      long version,
      byte @Nullable [] value,
      int valueLength,
      int confidenceBillionths,
      ReadPath path) {
    this.errorCode = errorCode;
    this.errorDetail = errorDetail;
    this.version = version;
    this.value = value;
    this.valueLength = valueLength;
    this.confidenceBillionths = confidenceBillionths;
    this.path = path;
  }

  static Outcome createRead(
      long version, byte @Nullable [] value, int confidenceBillionths, ReadPath path) {
    int valueLength = value == null ? Row.NO_VALUE : value.length;
    return new Outcome(null, "", version, value, valueLength, confidenceBillionths, path);
  }

  static Outcome createReadWithoutValue(
      long version, int valueLength, int confidenceBillionths, ReadPath path) {
    return new Outcome(null, "", version, null, valueLength, confidenceBillionths, path);
  }

  /** May keep the buffer of {@code row}. */
  static Outcome createRead(Row row, int confidenceBillionths, ReadPath path) {
    if (row.isValueOmitted()) {
      return createReadWithoutValue(row.version, row.valueLength, confidenceBillionths, path);
    }
    byte[] value = row.valueLength == row.valueBuffer.length ? row.valueBuffer : row.copyValue();
    return createRead(row.version, value, confidenceBillionths, path);
  }

  static Outcome createWrite(long version) {
    return createRead(version, null, 0, ReadPath.QUORUM);
  }

  static Outcome createFailure(ErrorCode code, String detail) {
    return new Outcome(code, detail, 0, null, Row.NO_VALUE, 0, ReadPath.QUORUM);
  }

  Outcome copyWithConfidence(int newBillionths, ReadPath newPath) {
    return new Outcome(errorCode, errorDetail, version, value, valueLength, newBillionths, newPath);
  }

  boolean isValueOmitted() {
    return value == null && valueLength != Row.NO_VALUE;
  }

  boolean isFailure() {
    return errorCode != null;
  }
}
