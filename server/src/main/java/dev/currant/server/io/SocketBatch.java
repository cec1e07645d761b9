package dev.currant.server.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.currant.server.security.TlsSession;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Non-blocking receives, or sends, on several sockets, each with a range of one native buffer.
 * Owned by one I/O thread.
 */
final class SocketBatch {
  static final int MAX_SOCKET_COUNT = 32;

  /** The result for a socket that has ended, failed or been closed. */
  static final int ENDED = -1;

  private final boolean sending;
  private final MemorySegment buffer;
  private final List<Socket> sockets = new ArrayList<>();
  private final int[] offsets = new int[MAX_SOCKET_COUNT + 1];
  private final int[] results = new int[MAX_SOCKET_COUNT];

  SocketBatch(boolean sending, int capacityBytes) {
    this.sending = sending;
    this.buffer = Arena.ofAuto().allocate(capacityBytes, Long.BYTES);
  }

  boolean hasRoom(int length) {
    return sockets.size() < MAX_SOCKET_COUNT
        && length <= buffer.byteSize() - offsets[sockets.size()];
  }

  void addReceive(Socket socket, int length) {
    offsets[sockets.size() + 1] = offsets[sockets.size()] + length;
    sockets.add(socket);
  }

  void addSend(Socket socket, byte[] source, int length) {
    MemorySegment.copy(source, 0, buffer, JAVA_BYTE, offsets[sockets.size()], length);
    addReceive(socket, length);
  }

  void addSend(Socket socket, MemorySegment source, int length) {
    MemorySegment.copy(source, 0, buffer, offsets[sockets.size()], length);
    addReceive(socket, length);
  }

  /** Makes one system call for all sockets, or one for each if {@code ring} is null. */
  void transferBytes(@Nullable IoUring ring) {
    IoUring usedRing = sockets.size() > 1 ? ring : null;
    for (int index = 0; index < sockets.size(); index++) {
      Socket socket = sockets.get(index);
      long address = buffer.address() + offsets[index];
      if (!socket.isOpen()) {
        // Its descriptor may already belong to another socket.
        results[index] = Errors.ERRNO_EBADF_NEGATIVE;
      } else if (usedRing == null) {
        results[index] = callSocket(socket, address, getLength(index));
      } else {
        byte opcode = sending ? IoUring.SEND_OPCODE : IoUring.RECEIVE_OPCODE;
        usedRing.addCall(opcode, socket.intValue(), address, getLength(index), index);
      }
    }
    if (usedRing != null) {
      usedRing.runCalls(results);
    }
  }

  /** Returns the number of bytes transferred, 0 if the socket was not ready, or {@link #ENDED}. */
  int getResult(int index) {
    if (results[index] > 0) {
      return results[index];
    }
    return results[index] == Errors.ERRNO_EAGAIN_NEGATIVE ? 0 : ENDED;
  }

  int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  /** Copies the bytes that a socket received, and returns their count. */
  int copyReceivedBytes(int index, byte[] target, int targetOffset) {
    MemorySegment.copy(buffer, JAVA_BYTE, offsets[index], target, targetOffset, results[index]);
    return results[index];
  }

  /** As {@link #copyReceivedBytes}, for the plaintext of TLS records. */
  int decryptReceivedBytes(
      int index, TlsSession session, TlsBuffers buffers, byte[] target, int targetOffset) {
    return buffers.decryptBytes(
        session, buffer, offsets[index], results[index], target, targetOffset);
  }

  /** Returns a view of the bytes that a socket did not accept. */
  ByteBuffer getUnsentBytes(int index) {
    int sentBytes = Math.max(0, results[index]);
    return buffer.asSlice(offsets[index] + sentBytes, getLength(index) - sentBytes).asByteBuffer();
  }

  void clearSockets() {
    sockets.clear();
  }

  /** Returns the result in the kernel's form. Netty reports EAGAIN as 0, and the end as -1. */
  private int callSocket(Socket socket, long address, int length) {
    try {
      int count =
          sending ? socket.sendAddress(address, 0, length) : socket.recvAddress(address, 0, length);
      return count == 0 ? Errors.ERRNO_EAGAIN_NEGATIVE : Math.max(count, 0);
    } catch (IOException _) {
      return Errors.ERRNO_EPIPE_NEGATIVE;
    }
  }
}
