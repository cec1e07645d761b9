package dev.currant.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Linux wakes a thread on a core that runs only {@code SCHED_IDLE} threads as readily as on an idle
 * one. A core with a thread at nice 19 counts as busy, so the waking threads queue on the others.
 * See journal/latency-spikes.md.
 */
public final class IdleScheduling {
  private static final int SCHED_IDLE = 5;

  private IdleScheduling() {}

  /**
   * Applies to this process's threads named {@code threadName}, and to the threads that they start.
   * Returns false if there is no such thread, or if the system refuses.
   */
  public static boolean setIdlePolicy(String threadName) {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      List<Path> namedTasks = tasks.filter(task -> hasName(task, threadName)).toList();
      return !namedTasks.isEmpty() && namedTasks.stream().allMatch(IdleScheduling::setTaskPolicy);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean hasName(Path task, String threadName) {
    try {
      return Files.readString(task.resolve("comm")).strip().equals(threadName);
    } catch (IOException _) {
      // The thread has exited.
      return false;
    }
  }

  private static boolean setTaskPolicy(Path task) {
    MethodHandle setScheduler =
        NativeFunctions.findFunction(
            "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    int threadId = Integer.parseInt(task.getFileName().toString());
    try (Arena arena = Arena.ofConfined()) {
      Object result =
          NativeFunctions.callFunction(
              setScheduler, threadId, SCHED_IDLE, arena.allocate(JAVA_INT));
      return (int) result == 0;
    }
  }
}
