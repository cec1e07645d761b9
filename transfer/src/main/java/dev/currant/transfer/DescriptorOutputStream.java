package dev.currant.transfer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes to an inherited file descriptor, and leaves it open. Opening {@code /dev/fd/N} instead
 * would fail for a socket, and give a file an offset that the shell's later output does not share.
 */
@SuppressWarnings("restricted")
public final class DescriptorOutputStream extends OutputStream {
  /** The launcher moves standard output away from descriptor 1, to which the JVM itself writes. */
  public static final int STANDARD_OUTPUT = Integer.getInteger("currant.outputDescriptor", 1);

  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/dev/fd");
  private static final int EINTR = 4;
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private final int descriptor;
  private final MethodHandle writeFunction =
      findFunction(
          "write",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
          Linker.Option.captureCallState("errno"));

  public DescriptorOutputStream(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns the open descriptor that {@code path} names, also through links, or null. */
  static @Nullable Integer findDescriptor(Path path) throws IOException {
    Path current = path.toAbsolutePath();
    while (Files.exists(current)) {
      Path parent = current.resolveSibling("");
      if (Files.exists(DESCRIPTOR_DIRECTORY) && Files.isSameFile(parent, DESCRIPTOR_DIRECTORY)) {
        int descriptor = Integer.parseInt(String.valueOf(current.getFileName()));
        return descriptor == 1 ? STANDARD_OUTPUT : descriptor;
      }
      if (!Files.isSymbolicLink(current)) {
        break;
      }
      current = parent.resolve(Files.readSymbolicLink(current));
    }
    return null;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      MemorySegment data = arena.allocate(length);
      MemorySegment.copy(bytes, offset, data, JAVA_BYTE, 0, length);
      while (data.byteSize() > 0) {
        long byteCount =
            (long) callFunction(writeFunction, state, descriptor, data, data.byteSize());
        int errno = state.get(JAVA_INT, ERRNO_OFFSET);
        if (byteCount < 0 && errno != EINTR) {
          throw new IOException("cannot write the output: " + describeError(errno));
        }
        data = data.asSlice(Math.max(0, byteCount));
      }
    }
  }

  private static String describeError(int errno) {
    MethodHandle function = findFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
    return ((MemorySegment) callFunction(function, errno)).reinterpret(Long.MAX_VALUE).getString(0);
  }

  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("a call of the C library failed", failure);
    }
  }
}
