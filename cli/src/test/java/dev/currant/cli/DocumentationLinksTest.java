package dev.currant.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the Markdown links and their anchors, and the pages that any source file names. */
class DocumentationLinksTest {
  private static final Pattern SKIPPED_DIRECTORY = Pattern.compile("\\..*|target|node_modules");
  private static final Pattern SOURCE_FILE =
      Pattern.compile("run[\\w-]*|currant|.*\\.(md|java|py|sh|ya?ml|service)");
  private static final Pattern HTML_LINK = Pattern.compile("<(?:a href|img src)=\"([^\"]*)\"");
  private static final Pattern PAGE_PATH =
      Pattern.compile("(?<![\\w/])(?:docs|journal)/[\\w/-]+\\.md");
  private static final Parser PARSER = Parser.builder().build();
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();

  @Test
  void repositoryHasNoBrokenLink() throws IOException {
    assertThat(findBrokenLinks(Path.of(".."))).isEmpty();
  }

  @Test
  void missingPagesAndAnchorsAreReported(@TempDir Path root) throws IOException {
    Files.writeString(root.resolve("a.md"), "# A `title`\n[x](#a-title) [x](#b) ![x](b.png)");
    Files.writeString(root.resolve("A.java"), "// See " + "docs/" + "b.md.");
    assertThat(findBrokenLinks(root))
        .containsExactlyInAnyOrder("a.md: #b", "a.md: b.png", "A.java: docs/" + "b.md");
  }

  private static List<String> findBrokenLinks(Path root) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path file : listSourceFiles(root)) {
      String prefix = root.relativize(file) + ": ";
      PAGE_PATH
          .matcher(Files.readString(file, ISO_8859_1))
          .results()
          .filter(path -> !Files.exists(root.resolve(path.group())))
          .forEach(path -> brokenLinks.add(prefix + path.group()));
      if (file.toString().endsWith(".md")) {
        for (MatchResult link : HTML_LINK.matcher(renderPage(file)).results().toList()) {
          if (isBrokenLink(file, URI.create(link.group(1)))) {
            brokenLinks.add(prefix + link.group(1));
          }
        }
      }
    }
    return brokenLinks;
  }

  private static boolean isBrokenLink(Path page, URI link) throws IOException {
    if (link.isAbsolute()) {
      return false;
    }
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
    String anchor = link.getFragment();
    return !Files.exists(target)
        || (anchor != null && !renderPage(target).contains(" id=\"" + anchor + "\">"));
  }

  private static String renderPage(Path page) throws IOException {
    return RENDERER.render(PARSER.parse(Files.readString(page)));
  }

  private static List<Path> listSourceFiles(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = entry.toFile().getName();
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          if (!SKIPPED_DIRECTORY.matcher(name).matches()) {
            files.addAll(listSourceFiles(entry));
          }
        } else if (SOURCE_FILE.matcher(name).matches()) {
          files.add(entry);
        }
      }
    }
    return files;
  }
}
