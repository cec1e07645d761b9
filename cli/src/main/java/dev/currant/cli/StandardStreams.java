package dev.currant.cli;

import java.nio.file.Path;

/** Maps the file name {@code -} to standard input or output. */
final class StandardStreams {
  private static final Path HYPHEN = Path.of("-");

  private StandardStreams() {}

  static Path resolveInput(Path file) {
    return file.equals(HYPHEN) ? Path.of("/dev/stdin") : file;
  }

  static Path resolveOutput(Path file) {
    return file.equals(HYPHEN) ? Path.of("/dev/stdout") : file;
  }
}
