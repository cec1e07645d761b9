package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.ReadOptions;
import dev.currant.transfer.format.RowWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AtomicOutputFileTest {
  @TempDir private Path directory;

  @Test
  void refusesSecondWriterAndDiscardsAbandonedOutput() throws IOException {
    Path path = directory.resolve("rows");
    Files.writeString(directory.resolve("rows.partial"), "output of a killed run");
    try (AtomicOutputFile file = new AtomicOutputFile(path)) {
      file.getStream().write('a');
      assertThatThrownBy(() -> writeFile(path)).hasMessageContaining("another run is writing");
      file.commitFile();
    }
    assertThat(path).hasContent("a");
  }

  @Test
  void doesNotReuseAnExistingPartialFile() throws IOException {
    Path partialFile = Files.createFile(directory.resolve("rows.partial"));
    Files.setPosixFilePermissions(partialFile, PosixFilePermissions.fromString("rw-rw-rw-"));
    Path link = Files.createLink(directory.resolve("link"), partialFile);
    writeFile(directory.resolve("rows"));
    assertThat(Files.getPosixFilePermissions(directory.resolve("rows")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(link).isEmptyFile();
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("link", "rows");
  }

  @Test
  void doesNotWriteThroughALinkAtThePartialName() throws IOException {
    Path otherFile = Files.writeString(directory.resolve("other"), "content");
    Files.createSymbolicLink(directory.resolve("rows.partial"), otherFile);

    assertThatThrownBy(() -> writeFile(directory.resolve("rows"))).isInstanceOf(IOException.class);
    assertThat(otherFile).hasContent("content");
  }

  @Test
  void newFileIsPrivateAndReplacedFileKeepsItsPermissions() throws IOException {
    Path path = directory.resolve("rows");
    writeFile(path);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rw-------");
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-r-----"));
    writeFile(path);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rw-r-----");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void appendsToTheFileBehindADescriptor() throws Exception {
    Path path = Files.writeString(directory.resolve("rows"), "a");
    try (var _ = Files.newOutputStream(path, StandardOpenOption.APPEND);
        Stream<Path> descriptors = Files.list(Path.of("/dev/fd"))) {
      writeFile(
          descriptors.filter(descriptor -> isSameFile(descriptor, path)).findAny().orElseThrow());
    }
    assertThat(path).hasContent("ab");
  }

  @ParameterizedTest
  @EnumSource
  @EnabledOnOs(OS.LINUX)
  void abandonedStreamEndsInAnIncompleteRow(FileFormat format) throws Exception {
    Path path = directory.resolve("rows");
    for (int paddingBytes = 0; paddingBytes < 32; paddingBytes++) {
      try (var _ = Files.newOutputStream(path);
          Stream<Path> descriptors = Files.list(Path.of("/dev/fd"));
          AtomicOutputFile file =
              new AtomicOutputFile(
                  descriptors
                      .filter(descriptor -> isSameFile(descriptor, path))
                      .findAny()
                      .orElseThrow())) {
        RowWriter writer = format.createWriter(file.getStream());
        writer.writeRow(new byte[] {'k'}, "v".repeat(paddingBytes).getBytes(UTF_8));
        for (int index = 0; index < 60_000; index++) {
          writer.writeRow(new byte[] {'k'}, new byte[] {'v'});
        }
      }
      ProgressDisplay display = new ProgressDisplay(new PrintWriter(Writer.nullWriter()), false);
      try (InputStream input = Files.newInputStream(path)) {
        format
            .createReader(input, new ReadOptions(null, false, null, false), display)
            .readRows(Integer.MAX_VALUE, new ArrayList<>());
      }
      assertThat(display.getBadRowCount()).as("paddingBytes=%d", paddingBytes).isEqualTo(1);
    }
  }

  private static boolean isSameFile(Path descriptor, Path path) {
    try {
      return Files.isSameFile(descriptor, path);
    } catch (IOException exception) {
      // Another thread has closed the descriptor.
      return false;
    }
  }

  private static void writeFile(Path path) throws IOException {
    try (AtomicOutputFile file = new AtomicOutputFile(path)) {
      file.getStream().write('b');
      file.commitFile();
    }
  }
}
