package dev.currant.cluster.process;

import java.util.ArrayList;
import java.util.List;

/**
 * The JVM options of every latency-sensitive Currant process. The launcher script and the local
 * cluster both take them from here.
 */
public final class JvmOptions {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseZGC");

  private JvmOptions() {}

  /** Prints the options for the {@code currant} command named by the first argument. */
  public static void main(String[] arguments) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-XX:MaxRAMPercentage=" + (arguments[0].equals("server") ? 50 : 30));
    System.out.println(String.join(" ", options));
  }
}
