package dev.currant.cluster.process;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A JVM that outlives the process that spawned it. Its command line carries a marker derived from
 * {@code logFile}, and every operation checks the marker, so a reused pid is never signalled.
 *
 * @param pid 0 for a process that was never started
 */
public record JvmProcess(long pid, Path logFile) {
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration EXIT_CODE_TIMEOUT = Duration.ofSeconds(1);
  private static final int SIGNAL_EXIT_CODE_BASE = 128;
  private static final int LOG_TAIL_BYTES = 2_000;

  /**
   * Starts {@code mainClass} on this JVM's class path. Its output is appended to the log file, and
   * so is its exit code if this JVM outlives it.
   */
  public static JvmProcess spawnJvm(
      Class<?> mainClass, List<String> jvmOptions, List<String> arguments, Path logFile)
      throws IOException {
    return spawnJvm(getAbsoluteClassPath(), mainClass, jvmOptions, arguments, logFile);
  }

  /** As above, with the class of that name in {@code classPath}. */
  public static JvmProcess spawnJvm(
      String classPath,
      Class<?> mainClass,
      List<String> jvmOptions,
      List<String> arguments,
      Path logFile)
      throws IOException {
    // A session of its own shields the JVM from signals to the caller's terminal or process group.
    boolean hasSetsid = Files.isExecutable(Path.of("/usr/bin/setsid"));
    List<String> command = new ArrayList<>();
    command.add(hasSetsid ? "/usr/bin/setsid" : "nohup");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(createMarker(logFile));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath, mainClass.getName()));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command)
            .directory(logFile.resolveSibling("").toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    JvmProcess jvm = new JvmProcess(process.pid(), logFile);
    var _ = process.onExit().thenAccept(exited -> jvm.logExit(exited.exitValue()));
    return jvm;
  }

  /** Returns the pid of the running process that was spawned with {@code logFile}, or 0. */
  public static long findPid(Path logFile) {
    String marker = createMarker(logFile);
    return !Files.exists(logFile)
        ? 0
        : ProcessHandle.allProcesses()
            .filter(process -> process.info().command().orElse("").endsWith("java"))
            .mapToLong(ProcessHandle::pid)
            .filter(pid -> ProcessTable.hasArgument(pid, marker))
            .findFirst()
            .orElse(0);
  }

  /** Sends SIGTERM to all of {@code processes}, then SIGKILL to those that do not exit in time. */
  public static void stopProcesses(List<JvmProcess> processes) throws IOException {
    for (JvmProcess process : processes) {
      if (process.isRunning()) {
        ProcessHandle.of(process.pid).ifPresent(ProcessHandle::destroy);
        if (process.isPaused()) {
          process.sendSignal("CONT");
        }
      }
    }
    Polling.waitUntil(
        () -> processes.stream().noneMatch(JvmProcess::isRunning), GRACEFUL_STOP_TIMEOUT);
    for (JvmProcess process : processes) {
      process.killProcess();
    }
  }

  /** Returns whether the process exists, paused or not. */
  public boolean isRunning() {
    return pid > 0 && ProcessTable.hasArgument(pid, createMarker(logFile));
  }

  public boolean isPaused() {
    return isRunning() && ProcessTable.isStopped(pid);
  }

  /** Sends SIGKILL, and returns when the process has released its ports and file locks. */
  public void killProcess() throws IOException {
    if (isRunning()) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
      waitForSignal(() -> !isRunning(), "SIGKILL");
    }
  }

  public void pauseProcess() throws IOException {
    requireRunning();
    sendSignal("STOP");
    waitForSignal(() -> !isRunning() || isPaused(), "SIGSTOP");
  }

  public void resumeProcess() throws IOException {
    requireRunning();
    sendSignal("CONT");
    waitForSignal(() -> !isPaused(), "SIGCONT");
  }

  /** Returns the end of the log file, for error messages. */
  public String readLogTail() throws IOException {
    try (var input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      return new String(input.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8).strip();
    }
  }

  /** As {@link #readLogTail}, for an exited process: first waits briefly for its exit code. */
  public String readFinalLogTail() throws IOException {
    Polling.waitUntil(() -> readLogTail().contains(getExitPrefix()), EXIT_CODE_TIMEOUT);
    return readLogTail();
  }

  private String getExitPrefix() {
    return "process %d exited with code ".formatted(pid);
  }

  private void logExit(int exitCode) {
    String cause =
        exitCode > SIGNAL_EXIT_CODE_BASE
            ? " (signal %d)".formatted(exitCode - SIGNAL_EXIT_CODE_BASE)
            : "";
    String line = "%s %s%d%s%n".formatted(Instant.now(), getExitPrefix(), exitCode, cause);
    try {
      Files.writeString(logFile, line, StandardOpenOption.APPEND);
    } catch (IOException logIsUnwritable) {
      // The cluster's directory is already deleted, or its disk is full.
    }
  }

  private void requireRunning() {
    if (!isRunning()) {
      throw new IllegalStateException(
          "process %d, which logs to %s, is not running".formatted(pid, logFile));
    }
  }

  /** Java's process API sends only SIGTERM and SIGKILL; the shell's kill knows all by name. */
  private void sendSignal(String signalName) throws IOException {
    new ProcessBuilder("/bin/sh", "-c", "kill -s %s %d".formatted(signalName, pid))
        .redirectError(Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  private void waitForSignal(Polling.Condition effect, String signalName) throws IOException {
    if (!Polling.waitUntil(effect, SIGNAL_TIMEOUT)) {
      throw new IOException(
          "%s had no effect on process %d within %d s"
              .formatted(signalName, pid, SIGNAL_TIMEOUT.toSeconds()));
    }
  }

  private static String createMarker(Path logFile) {
    byte[] identity = logFile.toString().getBytes(StandardCharsets.UTF_8);
    return "-Dcurrant.process=" + UUID.nameUUIDFromBytes(identity);
  }

  public static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
