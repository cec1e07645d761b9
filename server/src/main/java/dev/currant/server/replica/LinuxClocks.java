package dev.currant.server.replica;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.currant.core.spi.KernelClocks;
import dev.currant.core.time.Times;
import dev.currant.storage.io.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls {@code clock_gettime}. From Linux 5.3 on, none of these clocks needs a system call. */
@SuppressWarnings("restricted")
final class LinuxClocks implements KernelClocks {
  private static final int CLOCK_REALTIME = 0;
  private static final int CLOCK_MONOTONIC = 1;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_REALTIME_COARSE = 5;
  private static final int CLOCK_BOOTTIME = 7;

  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              findGlobalSymbol("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(/* allowHeapAccess= */ true));
  private static final ThreadLocal<long[]> TIMESPEC = ThreadLocal.withInitial(() -> new long[2]);

  @Override
  public long readRawNanos() {
    return readClock(CLOCK_MONOTONIC_RAW);
  }

  @Override
  public long readSlewedNanos() {
    return readClock(CLOCK_MONOTONIC);
  }

  @Override
  public long readBootNanos() {
    return readClock(CLOCK_BOOTTIME);
  }

  @Override
  public long readWallNanos() {
    return readClock(CLOCK_REALTIME);
  }

  @Override
  public long readCoarseWallNanos() {
    return readClock(CLOCK_REALTIME_COARSE);
  }

  /** Finds the function that the JVM calls. The linker's own lookup ignores {@code LD_PRELOAD}. */
  private static MemorySegment findGlobalSymbol(String name) {
    MethodHandle dlsym =
        NativeFunctions.findFunction("dlsym", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      // A null handle is RTLD_DEFAULT.
      return (MemorySegment)
          NativeFunctions.callFunction(dlsym, MemorySegment.NULL, arena.allocateFrom(name));
    }
  }

  private static long readClock(int clockId) {
    long[] timespec = TIMESPEC.get();
    int returnCode;
    try {
      returnCode = (int) CLOCK_GETTIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
    } catch (Throwable error) {
      throw new IllegalStateException("clock_gettime failed: clockId=" + clockId, error);
    }
    if (returnCode != 0) {
      throw new IllegalStateException("clock_gettime does not support clockId=" + clockId);
    }
    return timespec[0] * Times.SECOND + timespec[1];
  }
}
