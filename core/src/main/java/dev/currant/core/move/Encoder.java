package dev.currant.core.move;

import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes a value in big-endian binary form. */
interface Encoder<T> {
  void encodeTo(T value, DataOutput output) throws IOException;

  static <T> byte[] encodeValue(T value, Encoder<T> encoder) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      encoder.encodeTo(value, new DataOutputStream(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }
}
