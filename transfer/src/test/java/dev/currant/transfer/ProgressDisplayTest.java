package dev.currant.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressDisplayTest {
  /** The library renders on its own thread and hides that thread's exceptions. */
  @Test
  void drawsTheBarOnTerminal(@TempDir Path directory) throws IOException {
    StringWriter output = new StringWriter();
    Path file = Files.write(directory.resolve("input"), new byte[1000]);
    try (InputStream input =
        new ProgressDisplay(new PrintWriter(output), true).openFile("importing", file)) {
      assertThat(input.readAllBytes()).hasSize(1000);
    }
    assertThat(output.toString()).contains("importing 100%", "1000/1000 B").endsWith("\n");
  }

  /** Some of these bars end before the library's thread has drawn them. */
  @Test
  void endsTheLineOfEveryBar(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("empty"));
    for (int index = 0; index < 500; index++) {
      StringWriter output = new StringWriter();
      new ProgressDisplay(new PrintWriter(output), true).openFile("importing", file).close();
      assertThat(output.toString()).containsOnlyOnce("\n").endsWith("\n");
    }
  }
}
