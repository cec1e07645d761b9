package dev.currant.core.update;

import dev.currant.protocol.HashCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The offsets of an encoded hash's fields, for binary searches. Immutable. */
public final class HashIndex {
  static final HashIndex EMPTY = new HashIndex(new byte[0]);

  final byte[] encoded;

  /** The start of each field, and then the hash's length. */
  private final IntArrayList offsets = new IntArrayList();

  public HashIndex(byte[] encoded) {
    this.encoded = encoded;
    offsets.add(0);
    for (var cursor = new HashCodec.Cursor(encoded, encoded.length); cursor.advanceField(); ) {
      offsets.add(cursor.getEndOffset());
    }
  }

  /** Returns whether this is the index of the very array {@code hash}. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isIndexOf(byte[] hash) {
    return encoded == hash;
  }

  /** Returns the field's index, or {@code -(insertion index) - 1} if it is missing. */
  int findField(byte[] name) {
    int low = 0;
    int high = offsets.size() - 2;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = openField(middle).compareName(name);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** {@code fieldIndex} may be the number of fields. */
  int getOffset(int fieldIndex) {
    return offsets.getInt(fieldIndex);
  }

  /** Returns a cursor on the field. */
  HashCodec.Cursor openField(int fieldIndex) {
    var cursor = new HashCodec.Cursor(encoded, getOffset(fieldIndex), encoded.length);
    cursor.advanceField();
    return cursor;
  }
}
