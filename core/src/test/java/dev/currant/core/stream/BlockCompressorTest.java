package dev.currant.core.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class BlockCompressorTest {
  /** Bug 1210. Linking a native function defines classes, and happens once per JVM. */
  @Test
  void firstBlockOfAProcessLoadsNoClasses() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                FirstBlockMain.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(output.lines()).contains("loadedClassCount=0");
    assertThat(process.waitFor()).isZero();
  }

  /** Prints the number of classes that the first compression and decompression load. */
  static final class FirstBlockMain {
    private FirstBlockMain() {}

    public static void main(String[] arguments) {
      BlockCompressor compressor =
          new BlockCompressor(FeatureLevel.createFixed(FeatureLevel.NEWEST));
      byte[] block = "text".repeat(10_000).getBytes(UTF_8);
      ClassLoadingMXBean classLoading = ManagementFactory.getClassLoadingMXBean();
      long initialClassCount = classLoading.getTotalLoadedClassCount();

      ByteBuffer record = compressor.compressBlock(block, block.length);
      BlockCompressor.decompressBlock(record, record.getInt());

      long loadedClassCount = classLoading.getTotalLoadedClassCount() - initialClassCount;
      System.out.println("loadedClassCount=" + loadedClassCount);
    }
  }
}
