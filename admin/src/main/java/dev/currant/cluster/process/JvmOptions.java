package dev.currant.cluster.process;

import dev.currant.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM options of every latency-sensitive Currant process. The launcher script and the local
 * cluster both take them from here. journal/jvm-options.md has the measurements.
 */
public final class JvmOptions {
  /** Bounds the emulator's packet buffers, which are off-heap. */
  public static final int EMULATOR_DIRECT_MEMORY_MB = 2048;

  private static final int EMULATOR_HEAP_MB = 512;
  private static final int NODE_TOUCHED_HEAP_MB = 1024;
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

  /** Less inlining halves the JIT compiler's CPU time. See journal/jit-compilation.md. */
  private static final List<String> REDUCED_INLINING_OPTIONS =
      List.of("-XX:FreqInlineSize=70", "-XX:InlineSmallCode=600");

  /** A node of this size has a core for the compiler, and pipelines gain up to a tenth. */
  private static final int MIN_FULL_INLINING_CORE_COUNT = 4;

  private JvmOptions() {}

  /** Prints the options for the {@code currant} command line in {@code arguments}. */
  public static void main(String[] arguments) {
    MachineResources machine = MachineResources.detectResources();
    List<String> options =
        arguments[0].equals("server")
            ? createNodeOptions(machine, machine.coreCount() == 1)
            : createLoadGeneratorOptions(
                machine,
                Arrays.stream(arguments).anyMatch(word -> word.startsWith("--process-index")));
    System.out.println(String.join(" ", options));
  }

  /** Returns the options of a node; those in CURRANT_NODE_JAVA_OPTIONS come last and override. */
  public static List<String> createNodeOptions(MachineResources share, boolean hasSingleCore) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    if (share.coreCount() < MIN_FULL_INLINING_CORE_COUNT) {
      options.addAll(REDUCED_INLINING_OPTIONS);
    }
    if (hasSingleCore) {
      options.add("-D" + NodeConfig.SINGLE_CORE_PROPERTY + "=true");
    }
    options.addAll(
        createHeapOptions(
            Math.min(NODE_TOUCHED_HEAP_MB, share.computeHeapMb()),
            share.computeHeapMb(),
            "CURRANT_NODE_JAVA_OPTIONS",
            "CURRANT_JAVA_OPTIONS"));
    options.add("-XX:MaxDirectMemorySize=" + Math.max(1024, share.memoryMb()) + "m");
    // Sizes the pools of GC, compiler and library threads.
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, share.coreCount()));
    getUserOptions("CURRANT_NODE_JAVA_OPTIONS").forEach(options::add);
    return options;
  }

  private static Stream<String> getUserOptions(String variableName) {
    String text = Objects.toString(System.getenv(variableName), "");
    return Pattern.compile("\\S+").matcher(text).results().map(MatchResult::group);
  }

  public static List<String> createEmulatorOptions() {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.addAll(createHeapOptions(EMULATOR_HEAP_MB / 2, EMULATOR_HEAP_MB));
    options.add("-XX:MaxDirectMemorySize=" + EMULATOR_DIRECT_MEMORY_MB + "m");
    return options;
  }

  /**
   * One of several load processes has its machine to itself, and a history of gigabytes. Above 32
   * GiB, ZGC needs more memory mappings than Linux allows.
   */
  private static List<String> createLoadGeneratorOptions(
      MachineResources machine, boolean isDistributed) {
    long maxHeapMb =
        isDistributed
            ? Math.clamp(machine.memoryMb() * 2 / 3, 512, 10 << 10)
            : Math.clamp(machine.memoryMb() / 3, 512, 32 << 10);
    long touchedHeapMb = isDistributed ? maxHeapMb : Math.clamp(machine.memoryMb() / 8, 512, 4096);
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.addAll(createHeapOptions(touchedHeapMb, maxHeapMb, "CURRANT_JAVA_OPTIONS"));
    return options;
  }

  /**
   * In a virtual machine, the first touch of a page costs far more than the allocations in it. So
   * the collector stays within {@code touchedMb}, touched at the start, unless the live data needs
   * more.
   */
  private static List<String> createHeapOptions(
      long touchedMb, long maxMb, String... overrideVariableNames) {
    // The JVM refuses to start if the soft limit exceeds a user's own -Xmx, which comes later.
    if (Stream.of(overrideVariableNames)
        .flatMap(JvmOptions::getUserOptions)
        .anyMatch(option -> option.startsWith("-Xmx"))) {
      return List.of("-Xmx" + maxMb + "m", "-XX:+AlwaysPreTouch");
    }
    return List.of(
        "-Xms" + touchedMb + "m",
        "-XX:SoftMaxHeapSize=" + touchedMb + "m",
        "-Xmx" + maxMb + "m",
        "-XX:+AlwaysPreTouch");
  }
}
