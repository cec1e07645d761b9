package dev.currant.server.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.unix.Socket;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Sends from the Java heap without a copy to native memory. Linux only. */
final class ArraySender {
  /** No safepoint begins during a call, so this bounds the delay to about 0.2 ms. */
  private static final int MAX_CALL_BYTES = 512 << 10;

  private static final MethodHandle SEND =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("send"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
              Linker.Option.critical(true));

  private ArraySender() {}

  /**
   * Returns how many of the first {@code length} bytes the socket took before it was full or
   * failed.
   */
  static int sendBytes(Socket socket, byte[] source, int length) {
    int offset = 0;
    while (offset < length && socket.isOpen()) {
      int callBytes = Math.min(MAX_CALL_BYTES, length - offset);
      long sentBytes = callSend(socket, MemorySegment.ofArray(source).asSlice(offset, callBytes));
      offset += (int) Math.max(0, sentBytes);
      if (sentBytes < callBytes) {
        break;
      }
    }
    return offset;
  }

  private static long callSend(Socket socket, MemorySegment bytes) {
    try {
      return (long)
          SEND.invokeExact(
              socket.intValue(), bytes, bytes.byteSize(), IoUring.MSG_DONTWAIT_NOSIGNAL);
    } catch (Throwable error) {
      throw new IllegalStateException("the native call send failed", error);
    }
  }
}
