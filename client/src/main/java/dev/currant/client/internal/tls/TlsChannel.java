package dev.currant.client.internal.tls;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * TLS over a connected non-blocking channel. A write accepts at most one record more than the
 * socket has taken, so unsent requests stay in the caller's queue. Owned by one I/O thread.
 */
public final class TlsChannel implements ByteChannel {
  private static final int INPUT_RECORD_COUNT = 2;

  private final ByteChannel socket;
  private final SSLEngine engine;

  /** All three are ready for reading: they hold their content from the position to the limit. */
  private final ByteBuffer encryptedInput;

  private final ByteBuffer decryptedInput;
  private final ByteBuffer encryptedOutput;

  public TlsChannel(ByteChannel socket, SSLEngine engine) throws IOException {
    this.socket = socket;
    this.engine = engine;
    int recordBytes = engine.getSession().getPacketBufferSize();
    encryptedInput = ByteBuffer.allocate(INPUT_RECORD_COUNT * recordBytes).flip();
    // The spare record lets one pass decrypt all that encryptedInput can hold.
    decryptedInput = ByteBuffer.allocate((INPUT_RECORD_COUNT + 1) * recordBytes).flip();
    encryptedOutput = ByteBuffer.allocate(recordBytes).flip();
    engine.beginHandshake();
  }

  /** Advances the handshake without blocking; returns true once it is over. */
  public boolean finishHandshake() throws IOException {
    while (flushOutput()) {
      if (engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING) {
        TlsConnector.finishHostVerification(engine.getSession(), engine.getPeerHost());
        return true;
      }
      if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        encryptRecord(ByteBuffer.allocate(0));
      } else if (!receiveRecords()) {
        return false;
      }
    }
    return false;
  }

  /** Returns whether {@link #read} has input that the selector does not know of. */
  public boolean hasBufferedInput() {
    return decryptedInput.hasRemaining();
  }

  /** Returns false if a part of a record waits for room in the socket's buffer. */
  public boolean flushOutput() throws IOException {
    if (encryptedOutput.hasRemaining()) {
      socket.write(encryptedOutput);
    }
    return !hasBufferedOutput();
  }

  public boolean hasBufferedOutput() {
    return encryptedOutput.hasRemaining();
  }

  /** Throws {@link EOFException} at the end of the stream. */
  @Override
  public int read(ByteBuffer target) throws IOException {
    if (!hasBufferedInput()) {
      receiveRecords();
    }
    int byteCount = Math.min(target.remaining(), decryptedInput.remaining());
    target.put(decryptedInput.array(), decryptedInput.position(), byteCount);
    decryptedInput.position(decryptedInput.position() + byteCount);
    return byteCount;
  }

  /** A failure after some bytes were accepted surfaces in the next call, so they count as sent. */
  @Override
  public int write(ByteBuffer source) throws IOException {
    int start = source.position();
    try {
      while (flushOutput() && source.hasRemaining()) {
        encryptRecord(source);
      }
    } catch (IOException exception) {
      if (source.position() == start) {
        throw exception;
      }
    }
    return source.position() - start;
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void encryptRecord(ByteBuffer source) throws IOException {
    SSLEngineResult result;
    try {
      result = engine.wrap(source, encryptedOutput.clear());
    } finally {
      encryptedOutput.flip();
    }
    if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
      throw new SSLException("cannot encrypt a TLS record: " + result);
    }
    runDelegatedTasks();
  }

  /** Reads once and decrypts the complete records; returns whether there was one. */
  private boolean receiveRecords() throws IOException {
    int byteCount = socket.read(encryptedInput.compact());
    encryptedInput.flip();
    decryptedInput.compact();
    SSLEngineResult result;
    do {
      result = engine.unwrap(encryptedInput, decryptedInput);
      runDelegatedTasks();
    } while (result.getStatus() == Status.OK
        && result.bytesConsumed() > 0
        && encryptedInput.hasRemaining());
    decryptedInput.flip();
    if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK && engine.isInboundDone()) {
      // The task rejected the certificate, and the engine's next call throws the cause.
      encryptRecord(ByteBuffer.allocate(0));
    }
    if ((byteCount < 0 || engine.isInboundDone()) && !hasBufferedInput()) {
      throw new EOFException("the node closed the connection");
    }
    return encryptedInput.position() > 0;
  }

  private void runDelegatedTasks() {
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
  }
}
