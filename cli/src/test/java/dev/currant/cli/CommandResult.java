package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of one {@code currant} command, run in the test's JVM. */
record CommandResult(int exitCode, String output, String errorOutput) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Asserts success, and returns the output. */
  String assertSuccess() {
    assertThat(exitCode).as(errorOutput).isZero();
    return output;
  }

  void assertFailure(String expectedMessage) {
    assertThat(errorOutput).startsWith("currant: ").contains(expectedMessage);
    assertThat(exitCode).isNotZero();
  }
}
