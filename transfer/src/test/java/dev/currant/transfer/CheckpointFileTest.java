package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.currant.transfer.format.Row;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointFileTest {
  @TempDir private Path directory;

  @Test
  void identifiesTheInputByItsContent() throws IOException {
    openCheckpoint("a,10", 1000).writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    assertThat(openCheckpoint("a,20", 1000).isResumable()).isFalse();
    assertThat(openCheckpoint("a,10", 2000).isResumable()).isTrue();
  }

  @Test
  void refusesOtherOptionsForAnInterruptedRun() throws IOException {
    openCheckpoint("a,10", 1000).writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    CheckpointFile checkpoint =
        new CheckpointFile(directory, "cluster", directory.resolve("input"), "CSV");
    assertThatThrownBy(checkpoint::isResumable).hasMessageContaining("other options (backup)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "CSV ReadOptions[keyColumn=null, trimsCells=false]"})
  void refusesTheCheckpointOfAnEarlierRelease(String interpretation) throws IOException {
    CheckpointFile checkpoint = openCheckpoint("a,10", 1000);
    Path input = directory.resolve("input").toRealPath();
    Files.writeString(
        directory.resolve(UUID.nameUUIDFromBytes(("cluster\n" + input).getBytes(UTF_8)) + ".json"),
        """
        {"inputIdentity":"%s, 4 bytes, modified 1970-01-01T00:00:01Z, %s",
         "confirmedRowCount":1,"reservedRowCount":2,"versionBound":7}
        """
            .formatted(input, interpretation));
    assertThatThrownBy(checkpoint::isResumable)
        .hasMessageContainingAll("from an earlier release", "only on an empty cluster");
    checkpoint.ignoreCheckpoint();
    assertThat(checkpoint.isResumable()).isFalse();
  }

  @Test
  void advisesToMoveTheCheckpointIntoAnotherDirectory() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    CheckpointFile checkpoint = new CheckpointFile(file, "cluster", file, "");
    assertThatThrownBy(() -> checkpoint.writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L))))
        .hasMessageContaining("first move");
    try (RepeatedKeyFinder finder =
        new RepeatedKeyFinder(() -> new Row(new byte[1000], new byte[0]), file)) {
      assertThatThrownBy(() -> finder.readRows(100, new ArrayList<>()))
          .hasMessageContaining("first move");
    }
  }

  @ParameterizedTest
  @CsvSource({"default,second", "first,second", "first,default"})
  void refusesToStartOverInAnotherDirectory(String firstName, String secondName)
      throws IOException {
    openCheckpointIn(firstName).writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    assertThatThrownBy(() -> openCheckpointIn(secondName))
        .hasMessageContaining("an interrupted run");
    assertThat(openCheckpointIn(firstName).isResumable()).isTrue();

    Path secondDirectory = Files.createDirectories(directory.resolve(secondName));
    try (Stream<Path> files = Files.list(directory.resolve(firstName))) {
      Path file = files.findFirst().orElseThrow();
      Files.copy(file, secondDirectory.resolve(file.getFileName()));
    }
    CheckpointFile checkpoint = openCheckpointIn(secondName);
    assertThat(checkpoint.isResumable()).isTrue();
    assertThatThrownBy(() -> openCheckpointIn("third"))
        .hasMessageContaining(secondDirectory.toRealPath() + "/");
    checkpoint.deleteCheckpoint();
    assertThat(directory.resolve("default")).isEmptyDirectory();
    assertThat(openCheckpointIn(firstName).isResumable()).isFalse();
  }

  @Test
  void restartDiscardsTheCheckpointOfAnotherDirectoryAtOnce() throws IOException {
    openCheckpointIn("first").writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    CheckpointFile restarted =
        new CheckpointFile(directory.resolve("second"), "cluster", directory.resolve("input"), "");
    restarted.ignoreCheckpoint();
    restarted.checkOtherDirectories(directory.resolve("default"), directory.resolve("tmp"));
    restarted.beginRun();

    CheckpointFile checkpoint = openCheckpointIn("second");
    assertThat(checkpoint.isResumable()).isFalse();
    assertThat(checkpoint.hasUnconfirmedRows()).isTrue();
  }

  @Test
  void needsNoWritableDefaultDirectory() throws IOException {
    Files.createFile(directory.resolve("default"));
    openCheckpointIn("first").writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    assertThat(openCheckpointIn("first").isResumable()).isTrue();
  }

  @Test
  void findsAnInterruptedRunWithoutAWritableDefaultDirectory() throws IOException {
    Files.createFile(directory.resolve("default"));
    openCheckpointIn("first").writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    assertThatThrownBy(() -> openCheckpointIn("second")).hasMessageContaining("an interrupted run");
    assertThat(openCheckpointIn("first").isResumable()).isTrue();

    Files.delete(directory.resolve("default"));
    assertThatThrownBy(() -> openCheckpointIn("default"))
        .hasMessageContaining("an interrupted run");
  }

  @Test
  void finishedRunRemovesItsFallbackLink() throws IOException {
    Files.createFile(directory.resolve("default"));
    CheckpointFile checkpoint = openCheckpointIn("first");
    assertThat(directory.resolve("tmp")).isNotEmptyDirectory();
    checkpoint.deleteCheckpoint();
    assertThat(directory.resolve("tmp")).isEmptyDirectory();
  }

  @Test
  void ignoresTheFallbackLinkOfAnotherUser() throws IOException {
    Files.createFile(directory.resolve("default"));
    openCheckpointIn("first").writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    try (Stream<Path> links = Files.list(directory.resolve("tmp"))) {
      Files.setAttribute(links.findFirst().orElseThrow(), "unix:uid", 1, LinkOption.NOFOLLOW_LINKS);
    } catch (FileSystemException exception) {
      abort("changing the link's owner needs CAP_CHOWN: " + exception);
    }

    openCheckpointIn("second").deleteCheckpoint();

    assertThat(openCheckpointIn("first").isResumable()).isTrue();
  }

  @Test
  void needsNoWritableDirectoryForALink() throws IOException {
    Files.createFile(directory.resolve("default"));
    Files.createFile(directory.resolve("tmp"));
    openCheckpointIn("first").writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));
    CheckpointFile checkpoint = openCheckpointIn("first");
    assertThat(checkpoint.isResumable()).isTrue();
    checkpoint.deleteCheckpoint();
    assertThat(directory.resolve("first")).isEmptyDirectory();
  }

  /** An expected failure: see journal/bug-17-checkpoint-advice-restarts-import.md. */
  @Test
  void knownIssueRunWithoutALinkStartsOverInAnotherDirectory() throws IOException {
    Files.createFile(directory.resolve("tmp"));
    Files.createFile(directory.resolve("default"));
    openCheckpointIn("first").writeCheckpoint(0, 1, 2, new TreeMap<>(Map.of(0, 7L)));

    assertThat(openCheckpointIn("second").isResumable()).isFalse();
  }

  private CheckpointFile openCheckpointIn(String directoryName) throws IOException {
    Path input = Files.writeString(directory.resolve("input"), "a,10");
    CheckpointFile checkpoint =
        new CheckpointFile(directory.resolve(directoryName), "cluster", input, "");
    checkpoint.checkOtherDirectories(directory.resolve("default"), directory.resolve("tmp"));
    checkpoint.beginRun();
    return checkpoint;
  }

  private CheckpointFile openCheckpoint(String content, long modifiedMillis) throws IOException {
    Path input = Files.writeString(directory.resolve("input"), content);
    Files.setLastModifiedTime(input, FileTime.fromMillis(modifiedMillis));
    return new CheckpointFile(directory, "cluster", input, "backup");
  }
}
