package dev.currant.server.io;

import dev.currant.server.security.TlsSession;
import io.netty.channel.unix.Socket;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the bytes of clients' connections without Netty's pipeline: it receives from the sockets
 * that one poll reported, executes their commands, and sends the replies together. Netty keeps the
 * polling, full sockets, errors and closing. Owned by one I/O thread. See journal/request-path.md.
 */
final class DirectIo {
  /** A reply this large does not wait for others: its system call is a small part of its cost. */
  static final int MAX_QUEUED_SEND_BYTES = 32 << 10;

  /** A longer input has enough keys of its own to prefetch together. */
  private static final int MAX_STAGED_INPUT_BYTES = 320;

  private static final int MAX_STAGED_PLAINTEXT_BYTES =
      MAX_STAGED_INPUT_BYTES + TlsSession.MAX_DECRYPTION_EXCESS_BYTES;

  private final byte[] stagingBuffer = new byte[2 * MAX_STAGED_PLAINTEXT_BYTES];
  private final boolean ringEnabled;
  private final IntObjectHashMap<SocketInput> inputsByDescriptor = new IntObjectHashMap<>();
  private final SocketBatch receives;
  private final SocketBatch sends;
  private final List<SocketInput> readyInputs = new ArrayList<>();
  private final List<SocketOutput> queuedOutputs = new ArrayList<>();
  private @Nullable IoUring ring;
  private boolean executingInput;

  DirectIo(boolean ringEnabled) {
    this(
        ringEnabled,
        SocketBatch.MAX_SOCKET_COUNT * IoThread.READ_BYTES,
        2 * SocketOutput.CHUNK_BYTES);
  }

  private DirectIo(boolean ringEnabled, int receiveBytes, int sendBytes) {
    this.ringEnabled = ringEnabled;
    this.receives = new SocketBatch(false, receiveBytes);
    this.sends = new SocketBatch(true, sendBytes);
  }

  /** Returns an instance without buffers, for an event loop whose channels have no descriptor. */
  static DirectIo createUnused() {
    return new DirectIo(false, 0, 0);
  }

  void openRing() {
    ring = ringEnabled ? IoUring.openRing(SocketBatch.MAX_SOCKET_COUNT) : null;
  }

  void closeRing() {
    if (ring != null) {
      ring.close();
      ring = null;
    }
  }

  void addInput(Socket socket, SocketInput input) {
    inputsByDescriptor.put(socket.intValue(), input);
  }

  void removeInput(Socket socket, SocketInput input) {
    if (input.equals(inputsByDescriptor.get(socket.intValue()))) {
      inputsByDescriptor.remove(socket.intValue());
    }
  }

  /** Takes a readable socket; returns false if Netty must read it. */
  boolean queueReceive(Socket socket) {
    SocketInput input = inputsByDescriptor.get(socket.intValue());
    if (input == null || !input.acceptsDirectInput()) {
      return false;
    }
    if (!receives.hasRoom(IoThread.READ_BYTES)) {
      executeInput();
    }
    receives.addReceive(socket, IoThread.READ_BYTES);
    readyInputs.add(input);
    return true;
  }

  /** Serves the sockets of {@link #queueReceive}. */
  void executeInput() {
    if (readyInputs.isEmpty()) {
      return;
    }
    executingInput = true;
    try {
      receives.transferBytes(ring);
      if (readyInputs.size() > 1) {
        stageShortInputs();
      }
      for (int index = 0; index < readyInputs.size(); index++) {
        readyInputs.get(index).receiveDirectInput(receives, index, stagingBuffer);
      }
    } finally {
      executingInput = false;
      readyInputs.clear();
      receives.clearSockets();
    }
    flushSends();
  }

  /**
   * Returns the batch to which {@code output} must add one send of at most {@code length} bytes,
   * before it calls {@link #commitSend}. It must have no other send queued.
   */
  SocketBatch reserveSend(int length) {
    if (!sends.hasRoom(length)) {
      flushSends();
    }
    return sends;
  }

  /** The bytes are sent before this thread's next poll or task. */
  void commitSend(SocketOutput output) {
    queuedOutputs.add(output);
    if (!executingInput) {
      flushSends();
    }
  }

  /** Overlaps the cache misses of connections that have sent one read each. */
  private void stageShortInputs() {
    int offset = 0;
    for (int index = 0;
        index < readyInputs.size() && offset <= stagingBuffer.length - MAX_STAGED_PLAINTEXT_BYTES;
        index++) {
      int byteCount = receives.getResult(index);
      if (byteCount > 0 && byteCount <= MAX_STAGED_INPUT_BYTES) {
        offset = readyInputs.get(index).stageDirectInput(receives, index, stagingBuffer, offset);
      }
    }
    readyInputs.getFirst().prefetchAnnouncedRows();
  }

  void flushSends() {
    try {
      sends.transferBytes(ring);
      for (int index = 0; index < queuedOutputs.size(); index++) {
        queuedOutputs.get(index).completeSend(sends, index);
      }
    } finally {
      queuedOutputs.clear();
      sends.clearSockets();
    }
  }
}
