package dev.currant.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * From Linux 6.12 on, a waking thread with a shorter time slice preempts compaction, catch-up and
 * the JIT compiler. Unlike a priority, that needs no privilege and starves no holder of a lock. See
 * journal/time-slices.md.
 */
public final class TimeSlices {
  /** The kernel's default is between 0.7 and 3 ms, depending on the core count. */
  static final long SHORT_SLICE_NANOS = 300_000;

  /** The number of {@code sched_getattr} is one higher. */
  private static final Map<String, Long> SETATTR_NUMBER_BY_ARCHITECTURE =
      Map.of("amd64", 314L, "aarch64", 274L);

  private static final long ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** A third of the default weight, so that the thread still progresses on busy cores. */
  private static final int LOW_PRIORITY_INCREMENT = 5;

  private TimeSlices() {}

  /**
   * Applies to the calling thread. Has no effect on other systems, where it would be the process.
   */
  public static void lowerPriority() {
    if (NativeFunctions.IS_LINUX) {
      NativeFunctions.callFunction(
          NativeFunctions.findFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)),
          LOW_PRIORITY_INCREMENT);
    }
  }

  /**
   * Applies to the calling thread, but not to the threads that it starts. Has no effect on other
   * systems, or under another scheduling policy.
   */
  public static void requestShortSlice() {
    Long setattrNumber = SETATTR_NUMBER_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
    if (!NativeFunctions.IS_LINUX || setattrNumber == null) {
      return;
    }
    MethodHandle syscall =
        NativeFunctions.findFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      Object result =
          NativeFunctions.callFunction(
              syscall, setattrNumber + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L);
      if ((long) result == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        NativeFunctions.callFunction(syscall, setattrNumber, 0L, attributes, 0L, 0L);
      }
    }
  }
}
