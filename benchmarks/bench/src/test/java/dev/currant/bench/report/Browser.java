package dev.currant.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;

/** Loads local pages in headless Chromium. */
final class Browser {
  private static final List<String> COMMAND_NAMES = List.of("chromium", "google-chrome");
  private static final long TIMEOUT_SECONDS = 120;

  /**
   * A page after its scripts have run.
   *
   * @param consoleMessages includes uncaught errors and blocked requests, but nothing from the
   *     browser's own pages
   */
  record Page(Document document, List<String> consoleMessages) {}

  private Browser() {}

  /** Without a browser, fails the test if the variable CI is set, and otherwise skips it. */
  static Page loadPage(Path file) throws IOException, InterruptedException {
    Path profileDirectory = Files.createTempDirectory(file.getParent(), "profile-");
    Path domFile = profileDirectory.resolve("dom.html");
    Path logFile = profileDirectory.resolve("browser.log");
    List<String> command =
        new ArrayList<>(
            List.of(
                findExecutable().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--enable-logging=stderr",
                "--window-size=1200,900",
                "--user-data-dir=" + profileDirectory,
                "--dump-dom"));
    if (new UnixSystem().getUid() == 0) {
      command.add("--no-sandbox");
    }
    command.add(file.toUri().toString());
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(domFile.toFile())
            .redirectError(logFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)).as("browser exit").isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    String log = Files.readString(logFile);
    assertThat(process.exitValue()).as(log).isZero();
    return new Page(
        Jsoup.parse(Files.readString(domFile)),
        log.lines()
            .filter(line -> line.contains(":CONSOLE") && !line.contains(", source: chrome://"))
            .toList());
  }

  private static Path findExecutable() {
    Optional<Path> executable =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv().getOrDefault("PATH", ""))
            .flatMap(Browser::listCandidates)
            .filter(Files::isExecutable)
            .findFirst();
    String message = "the HTML report's tests need one of " + COMMAND_NAMES + " on PATH";
    if (executable.isEmpty() && System.getenv("CI") == null) {
      abort(message);
    }
    return executable.orElseThrow(() -> new AssertionError(message + ", and CI is set"));
  }

  private static Stream<Path> listCandidates(String directory) {
    return COMMAND_NAMES.stream().map(name -> Path.of(directory, name));
  }
}
