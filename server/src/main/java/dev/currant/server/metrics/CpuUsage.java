package dev.currant.server.metrics;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.currant.storage.io.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;

/** The CPU time of this process, which the JDK reports only as a sum. */
public record CpuUsage(BigDecimal userSeconds, BigDecimal systemSeconds) {
  private static final MethodHandle GETRUSAGE =
      NativeFunctions.findFunction("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
  private static final int RUSAGE_SELF = 0;
  private static final int RUSAGE_BYTES = 144;
  private static final int TIMEVAL_BYTES = 16;

  public static CpuUsage readUsage() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(RUSAGE_BYTES, Long.BYTES);
      NativeFunctions.callFunction(GETRUSAGE, RUSAGE_SELF, usage);
      return new CpuUsage(readSeconds(usage), readSeconds(usage.asSlice(TIMEVAL_BYTES)));
    }
  }

  private static BigDecimal readSeconds(MemorySegment timeval) {
    return BigDecimal.valueOf(
        timeval.get(JAVA_LONG, 0) * 1_000_000 + timeval.get(JAVA_INT, Long.BYTES), 6);
  }
}
