package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.HashCodec;
import dev.currant.server.resp.RespWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes replies from the stored hash in the first {@code length} bytes of {@code buffer}. A
 * missing key is a hash of length 0.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
record HashReplies(RespWriter writer, byte[] buffer, int length) {
  private static final long MISSING = -1;

  int countFields() {
    return HashCodec.countFields(buffer, length);
  }

  /** Writes the elements that follow an aggregate's header. */
  void writeFields(boolean withNames, boolean withValues) {
    for (HashCodec.Cursor cursor = new HashCodec.Cursor(buffer, length); cursor.advanceField(); ) {
      if (withNames) {
        writer.writeBulk(buffer, cursor.getNameOffset(), cursor.getNameLength());
      }
      if (withValues) {
        writer.writeBulk(buffer, cursor.getValueOffset(), cursor.getValueLength());
      }
    }
  }

  boolean containsField(byte[] name) {
    return findValues(List.of(name))[0] != MISSING;
  }

  void writeValue(byte[] name) {
    writeRange(findValues(List.of(name))[0]);
  }

  /** Writes an array of values, or an error if repeated names make it too large. */
  void writeValues(List<byte[]> names) {
    long[] ranges = findValues(names);
    if (Arrays.stream(ranges).map(range -> (int) range).sum() > ReadRequest.MAX_REPLY_BYTES) {
      writer.writeError(ErrorCode.ERR, ReadRequest.REPLY_LIMIT_ERROR);
      return;
    }

    writer.writeArrayHeader(ranges.length);
    for (long range : ranges) {
      writeRange(range);
    }
  }

  private void writeRange(long range) {
    if (range == MISSING) {
      writer.writeNull();
    } else {
      writer.writeBulk(buffer, (int) (range >>> Integer.SIZE), (int) range);
    }
  }

  /** Returns {@code offset << 32 | length} for each name's value, in one pass over the hash. */
  private long[] findValues(List<byte[]> names) {
    Integer[] sortedIndexes = new Integer[names.size()];
    Arrays.setAll(sortedIndexes, index -> index);
    Arrays.sort(
        sortedIndexes, (left, right) -> Arrays.compareUnsigned(names.get(left), names.get(right)));

    long[] ranges = new long[names.size()];
    HashCodec.Cursor cursor = new HashCodec.Cursor(buffer, length);
    boolean hasField = cursor.advanceField();
    for (int index : sortedIndexes) {
      hasField = hasField && cursor.seekField(names.get(index));
      ranges[index] =
          hasField && cursor.compareName(names.get(index)) == 0
              ? ((long) cursor.getValueOffset() << Integer.SIZE) | cursor.getValueLength()
              : MISSING;
    }
    return ranges;
  }
}
