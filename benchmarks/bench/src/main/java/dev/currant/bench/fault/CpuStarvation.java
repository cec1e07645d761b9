package dev.currant.bench.fault;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/** Confines a process to one of its cores, which it shares with a busy loop. Needs Linux. */
final class CpuStarvation implements AutoCloseable {
  private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

  /** Also ends if this process is killed. */
  private static final String BUSY_LOOP = "while kill -0 $PPID; do :; done";

  private static final int MAX_PINNING_ATTEMPT_COUNT = 5;

  private final long pid;
  private final String originalCoreList;
  private final Process busyLoop;

  CpuStarvation(long pid) throws IOException {
    this.pid = pid;
    originalCoreList = readCoreList(pid);
    String firstCore = originalCoreList.split("[-,]", 2)[0];
    pinProcess(firstCore);
    // Linux's autogroup scheduling gives a session of its own half of the core.
    busyLoop =
        new ProcessBuilder("setsid", "taskset", "--cpu-list", firstCore, "sh", "-c", BUSY_LOOP)
            .start();
  }

  @Override
  public void close() throws IOException {
    busyLoop.destroyForcibly();
    pinProcess(originalCoreList);
  }

  private static String readCoreList(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
        .filter(line -> line.startsWith(AFFINITY_PREFIX))
        .findFirst()
        .orElseThrow()
        .substring(AFFINITY_PREFIX.length())
        .strip();
  }

  /** {@code taskset} fails if a thread exits while it runs. */
  private void pinProcess(String coreList) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
                "taskset", "--all-tasks", "--pid", "--cpu-list", coreList, Long.toString(pid))
            .redirectOutput(Redirect.DISCARD);
    for (int attemptIndex = 0; attemptIndex < MAX_PINNING_ATTEMPT_COUNT; attemptIndex++) {
      if (command.start().onExit().join().exitValue() == 0) {
        return;
      }
    }
    throw new IOException("taskset cannot pin process %d to cores %s".formatted(pid, coreList));
  }
}
