package dev.currant.server.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.currant.server.security.TlsSession;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import javax.net.ssl.SSLException;

/**
 * The native memory through which one I/O thread's connections encrypt and decrypt in turn. A TLS
 * failure is an {@link UncheckedIOException}.
 */
final class TlsBuffers {
  static final int MAX_PLAINTEXT_BYTES =
      IoThread.READ_BYTES + TlsSession.MAX_DECRYPTION_EXCESS_BYTES;

  private static final int ALIGNMENT_BYTES = 64;

  private final MemorySegment plaintext =
      Arena.ofAuto().allocate(MAX_PLAINTEXT_BYTES, ALIGNMENT_BYTES);
  private final MemorySegment records =
      Arena.ofAuto()
          .allocate(MAX_PLAINTEXT_BYTES + TlsSession.MAX_ENCRYPTION_EXCESS_BYTES, ALIGNMENT_BYTES);

  /** Returns the output of the last {@link #encryptBytes}, until any other call. */
  MemorySegment getRecords() {
    return records;
  }

  /** Returns the size of the records for at most {@link #MAX_PLAINTEXT_BYTES}. */
  int encryptBytes(TlsSession session, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, plaintext, JAVA_BYTE, 0, length);
    try {
      return session.encryptBytes(plaintext, length, records);
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Replaces the first {@code length} bytes of {@code buffer} by their plaintext. */
  int decryptInPlace(TlsSession session, byte[] buffer, int length) {
    MemorySegment.copy(buffer, 0, records, JAVA_BYTE, 0, length);
    return decryptBytes(session, records, 0, length, buffer, 0);
  }

  /** Decrypts at most {@link IoThread#READ_BYTES}, and returns the plaintext's length. */
  int decryptBytes(
      TlsSession session,
      MemorySegment source,
      int offset,
      int length,
      byte[] target,
      int targetOffset) {
    try {
      int plaintextBytes = session.decryptBytes(source, offset, length, plaintext);
      MemorySegment.copy(plaintext, JAVA_BYTE, 0, target, targetOffset, plaintextBytes);
      return plaintextBytes;
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
