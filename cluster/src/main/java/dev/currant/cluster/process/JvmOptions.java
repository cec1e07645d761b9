package dev.currant.cluster.process;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The JVM options of every latency-sensitive Currant process. The launcher script and the local
 * cluster both take them from here. journal/jvm-options.md has the measurements.
 */
public final class JvmOptions {
  /** Bounds the emulator's packet buffers, which are off-heap. */
  public static final int EMULATOR_DIRECT_MEMORY_MB = 2048;

  private static final int EMULATOR_HEAP_MB = 512;
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled",
          "-Xlog:disable",
          "-Xlog:all=warning:stderr",
          "-XX:+ExitOnOutOfMemoryError",
          // A write to the memory-mapped hsperfdata file can block a safepoint on a busy disk.
          "-XX:+PerfDisableSharedMem",
          "-XX:+UseZGC");

  private JvmOptions() {}

  /** Prints the options for the {@code currant} command named by the first argument. */
  public static void main(String[] arguments) {
    MachineResources machine = MachineResources.detectResources();
    List<String> options =
        arguments[0].equals("server")
            ? createNodeOptions(machine)
            : createLoadGeneratorOptions(machine);
    System.out.println(String.join(" ", options));
  }

  /** Returns the options of a node; those in CURRANT_NODE_JAVA_OPTIONS come last and override. */
  public static List<String> createNodeOptions(MachineResources share) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-Xms" + share.computeHeapMb() + "m");
    options.add("-Xmx" + share.computeHeapMb() + "m");
    options.add("-XX:MaxDirectMemorySize=" + Math.max(1024, share.memoryMb()) + "m");
    // Sizes the pools of GC, compiler and library threads.
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, share.coreCount()));
    String extraOptions = Objects.toString(System.getenv("CURRANT_NODE_JAVA_OPTIONS"), "");
    Pattern.compile("\\S+").matcher(extraOptions).results().forEach(m -> options.add(m.group()));
    return options;
  }

  public static List<String> createEmulatorOptions() {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-Xms" + EMULATOR_HEAP_MB + "m");
    options.add("-Xmx" + EMULATOR_HEAP_MB + "m");
    options.add("-XX:MaxDirectMemorySize=" + EMULATOR_DIRECT_MEMORY_MB + "m");
    return options;
  }

  /** Above 32 GiB, ZGC needs more memory mappings than Linux allows by default. */
  private static List<String> createLoadGeneratorOptions(MachineResources machine) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-Xmx" + Math.clamp(machine.memoryMb() / 3, 512, 32 << 10) + "m");
    return options;
  }
}
