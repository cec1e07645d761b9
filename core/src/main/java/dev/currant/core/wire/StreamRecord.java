package dev.currant.core.wire;

import java.nio.ByteBuffer;

/** One record of a stream. Its first byte tells the kinds apart. */
public sealed interface StreamRecord
    permits EntryRecord,
        HoldRecord,
        StagedRecord,
        BatchReference,
        ReservationConflict,
        ReservationRecord,
        GrantRecord,
        RenewalRecord,
        ExpiryBoundRecord,
        DiscardRecord,
        AttemptRecord,
        ConfirmationRecord,
        OutcomeRecord,
        ReceiptRecord {
  int MAX_ENCODED_BYTES = 8 << 20;

  int getEncodedBytes();

  void encodeTo(ByteBuffer buffer);

  static StreamRecord decodeFrom(ByteBuffer buffer) {
    return switch (buffer.get(buffer.position())) {
      case HoldRecord.TAG -> HoldRecord.decodeFrom(buffer);
      case StagedRecord.TAG -> StagedRecord.decodeFrom(buffer);
      case BatchReference.TAG -> BatchReference.decodeFrom(buffer);
      case ReservationConflict.TAG -> ReservationConflict.decodeFrom(buffer);
      case ReservationRecord.TAG -> ReservationRecord.decodeFrom(buffer);
      case GrantRecord.TAG -> GrantRecord.decodeFrom(buffer);
      case RenewalRecord.TAG -> RenewalRecord.decodeFrom(buffer);
      case ExpiryBoundRecord.TAG -> ExpiryBoundRecord.decodeFrom(buffer);
      case DiscardRecord.TAG -> DiscardRecord.decodeFrom(buffer);
      case AttemptRecord.TAG -> AttemptRecord.decodeFrom(buffer);
      case ConfirmationRecord.TAG -> ConfirmationRecord.decodeFrom(buffer);
      case OutcomeRecord.TAG -> OutcomeRecord.decodeFrom(buffer);
      case ReceiptRecord.TAG -> ReceiptRecord.decodeFrom(buffer);
      default -> EntryRecord.decodeFrom(buffer);
    };
  }
}
