package dev.currant.cluster.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Reads facts about other processes from /proc on Linux, and from {@code ps} elsewhere. */
final class ProcessTable {
  private static final boolean HAS_PROC = Files.exists(Path.of("/proc/self/status"));
  private static final Duration TRANSITION_TIMEOUT = Duration.ofSeconds(30);

  private static final int PROC_FILE_PREFIX_BYTES = 16_384;

  private ProcessTable() {}

  /**
   * Returns whether process {@code pid} exists and its command line contains {@code argument}.
   * Linux shows an empty command line during exec and during exit, when the process may still hold
   * ports and file locks; this method waits for either to finish.
   */
  static boolean hasArgument(long pid, String argument) {
    if (!HAS_PROC) {
      return runPs(pid, "args=").contains(argument);
    }
    long deadlineNanos = System.nanoTime() + TRANSITION_TIMEOUT.toNanos();
    String commandLine = readProcFile(pid, "cmdline");
    while (commandLine.isEmpty() && isInTransition(pid) && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(1_000_000);
      commandLine = readProcFile(pid, "cmdline");
    }
    return commandLine.contains(argument);
  }

  static boolean isStopped(long pid) {
    return HAS_PROC
        ? readProcFile(pid, "status").contains("State:\tT")
        : runPs(pid, "state=").strip().startsWith("T");
  }

  /** For a process with an empty command line: whether it is a user process with live threads. */
  private static boolean isInTransition(long pid) {
    String status = readProcFile(pid, "status");
    boolean isZombie = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    boolean isKernelThread = status.contains("Kthread:\t1") || status.contains("PPid:\t2\n");
    return !status.isEmpty() && !isZombie && !isKernelThread;
  }

  /**
   * Returns the start of the file, or the empty string if the process does not exist. It takes one
   * {@code read} call: an exec between two calls would truncate the command line.
   */
  private static String readProcFile(long pid, String fileName) {
    try (var channel = Files.newByteChannel(Path.of("/proc", Long.toString(pid), fileName))) {
      ByteBuffer content = ByteBuffer.allocate(PROC_FILE_PREFIX_BYTES);
      channel.read(content);
      return StandardCharsets.ISO_8859_1.decode(content.flip()).toString();
    } catch (IOException hasProcessExited) {
      return "";
    }
  }

  private static String runPs(long pid, String column) {
    ProcessBuilder builder =
        new ProcessBuilder("ps", "-ww", "-o", column, "-p", Long.toString(pid));
    try (var output = builder.start().getInputStream()) {
      return new String(output.readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
