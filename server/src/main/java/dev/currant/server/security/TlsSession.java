package dev.currant.server.security;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.netty.internal.tcnative.SSL;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Objects;
import javax.net.ssl.SSLException;

/**
 * The server's end of one client's TLS connection, in BoringSSL. It transforms buffers and does no
 * I/O. Unlike Netty's {@code SSLEngine} for that library, it can send after the client's {@code
 * close_notify}, and allocates nothing for a record. One thread uses it at a time, and every
 * segment must be native. See journal/native-tls.md.
 */
public final class TlsSession implements AutoCloseable {
  /** A decryption can also complete one record that an earlier one began. */
  public static final int MAX_DECRYPTION_EXCESS_BYTES = 16 << 10;

  /** For up to 1 MiB: the overhead of the records, and any session tickets or key update. */
  public static final int MAX_ENCRYPTION_EXCESS_BYTES = 8 << 10;

  /** Holds what BoringSSL sends while it reads. */
  private static final int PENDING_OUTPUT_BYTES = 1024;

  /** The state of a handshake after one step. */
  public enum HandshakeState {
    NEEDS_INPUT,
    COMPLETE,
    FAILED
  }

  /**
   * The result of {@link #continueHandshake}.
   *
   * @param output to be sent in every state
   * @param unusedInput the records that follow a complete handshake
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record HandshakeStep(HandshakeState state, byte[] output, byte[] unusedInput) {}

  private final TlsContext context;
  private final long bioPointer;
  private long sessionPointer;

  TlsSession(TlsContext context) throws GeneralSecurityException {
    this.context = context;
    this.sessionPointer = context.createSessionPointer();
    this.bioPointer = SSL.bioNewByteBuffer(sessionPointer, PENDING_OUTPUT_BYTES);
  }

  /** Runs the handshake as far as {@code input} allows. This includes its public-key operations. */
  public HandshakeStep continueHandshake(byte[] input) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment source = arena.allocateFrom(JAVA_BYTE, input);
      MemorySegment target = arena.allocate(PENDING_OUTPUT_BYTES);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      int unusedBytes = input.length;
      int error;
      do {
        setSource(source, input.length - unusedBytes, unusedBytes);
        error = takeError(SSL.doHandshake(sessionPointer));
        unusedBytes = SSL.bioLengthByteBuffer(bioPointer);
        setTarget(target);
        output.writeBytes(target.asSlice(0, SSL.bioFlushByteBuffer(bioPointer)).toArray(JAVA_BYTE));
      } while (error == SSL.SSL_ERROR_WANT_WRITE);
      HandshakeState state =
          error == SSL.SSL_ERROR_NONE
              ? HandshakeState.COMPLETE
              : error == SSL.SSL_ERROR_WANT_READ
                  ? HandshakeState.NEEDS_INPUT
                  : HandshakeState.FAILED;
      return new HandshakeStep(
          state,
          output.toByteArray(),
          Arrays.copyOfRange(input, input.length - unusedBytes, input.length));
    }
  }

  /**
   * Consumes {@code length} bytes of records, and returns how many bytes it wrote to {@code
   * target}, which must have {@link #MAX_DECRYPTION_EXCESS_BYTES} more. It keeps an incomplete
   * record, and ignores what follows {@code close_notify}.
   */
  public int decryptBytes(MemorySegment source, int offset, int length, MemorySegment target)
      throws SSLException {
    int capacityBytes = length + MAX_DECRYPTION_EXCESS_BYTES;
    Objects.checkFromIndexSize(0, capacityBytes, target.byteSize());
    setSource(source, offset, length);
    int totalBytes = 0;
    do {
      int result =
          SSL.readFromSSL(
              sessionPointer, target.address() + totalBytes, capacityBytes - totalBytes);
      if (result <= 0) {
        int error = takeError(result);
        if (error == SSL.SSL_ERROR_WANT_READ || error == SSL.SSL_ERROR_ZERO_RETURN) {
          break;
        }
        throw new SSLException("SSL_read failed with error " + error);
      }
      totalBytes += result;
    } while (SSL.bioLengthByteBuffer(bioPointer) > 0);
    return totalBytes;
  }

  /**
   * Encrypts the first {@code length} bytes of {@code source}, and returns how many bytes it wrote
   * to {@code target}, which must have {@link #MAX_ENCRYPTION_EXCESS_BYTES} more.
   */
  public int encryptBytes(MemorySegment source, int length, MemorySegment target)
      throws SSLException {
    Objects.checkFromIndexSize(0, length, source.byteSize());
    setTarget(target);
    int result = SSL.writeToSSL(sessionPointer, source.address(), length);
    if (result != length) {
      throw new SSLException("SSL_write failed with error " + takeError(result));
    }
    return (int) target.byteSize() - SSL.bioLengthByteBuffer(bioPointer);
  }

  /** Returns the last record to send: {@code close_notify}, or the alert of an earlier failure. */
  public byte[] createClosingAlert() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment target = arena.allocate(MAX_ENCRYPTION_EXCESS_BYTES);
      setTarget(target);
      SSL.bioFlushByteBuffer(bioPointer);
      SSL.shutdownSSL(sessionPointer);
      SSL.clearError();
      return target
          .asSlice(0, target.byteSize() - SSL.bioLengthByteBuffer(bioPointer))
          .toArray(JAVA_BYTE);
    }
  }

  /** Frees the native memory. Any later call of another method throws. */
  @Override
  public void close() {
    try {
      if (sessionPointer != 0) {
        SSL.freeSSL(sessionPointer);
        sessionPointer = 0;
      }
    } finally {
      Reference.reachabilityFence(context);
    }
  }

  private void setSource(MemorySegment source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.byteSize());
    setBuffer(source, offset, length, /* isTarget= */ false);
  }

  private void setTarget(MemorySegment target) {
    setBuffer(target, 0, (int) target.byteSize(), /* isTarget= */ true);
  }

  /** Precedes every use of the session, so BoringSSL never uses an earlier call's buffer. */
  private void setBuffer(MemorySegment buffer, int offset, int length, boolean isTarget) {
    if (sessionPointer == 0) {
      throw new IllegalStateException("the TLS session is closed");
    }
    SSL.bioSetByteBuffer(bioPointer, buffer.address() + offset, length, isTarget);
  }

  /** Also empties the thread's error queue, which all of its sessions share. */
  private int takeError(int result) {
    int error = SSL.getError(sessionPointer, result);
    SSL.clearError();
    return error;
  }
}
