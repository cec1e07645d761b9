package dev.currant.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Applications link against every line of public-api.txt, so a released line must stay. */
final class PublicApiTest {
  private static final String PACKAGE_PREFIX = "dev.currant.client.";
  private static final Path CLASS_DIRECTORY = Path.of("target/classes/dev/currant/client");
  private static final Path EXPECTED_FILE = Path.of("src/test/resources/public-api.txt");
  private static final Path ACTUAL_FILE = Path.of("target/public-api.txt");

  @Test
  void matchesRecordedSignatures() throws Exception {
    Set<String> signatures = listSignatures();
    Files.write(ACTUAL_FILE, signatures);

    assertThat(signatures)
        .as("after an intended addition, copy %s to %s", ACTUAL_FILE, EXPECTED_FILE)
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(EXPECTED_FILE));
  }

  @Test
  void exposesNoInternalType() throws Exception {
    assertThat(listSignatures()).isNotEmpty().noneMatch(line -> line.contains("internal."));
  }

  private static Set<String> listSignatures() throws Exception {
    Set<String> signatures = new TreeSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(CLASS_DIRECTORY, "[A-Z]*.class")) {
      for (Path file : files) {
        Class<?> type =
            Class.forName(PACKAGE_PREFIX + file.getFileName().toString().replace(".class", ""));
        if (Modifier.isPublic(type.getModifiers())) {
          Stream.concat(formatType(type), formatMembers(type))
              .map(line -> line.replace(PACKAGE_PREFIX, "").replace("java.lang.", ""))
              .forEach(signatures::add);
        }
      }
    }
    return signatures;
  }

  private static Stream<String> formatType(Class<?> type) {
    return Stream.concat(
            Stream.ofNullable(type.getGenericSuperclass()),
            Arrays.stream(type.getGenericInterfaces()))
        .map(supertype -> type.getName() + " extends " + supertype.getTypeName());
  }

  private static Stream<String> formatMembers(Class<?> type) {
    return Stream.<Member[]>of(
            type.getDeclaredFields(), type.getDeclaredConstructors(), type.getDeclaredMethods())
        .flatMap(Arrays::stream)
        .filter(member -> Modifier.isPublic(member.getModifiers()) && !member.isSynthetic())
        .map(
            member ->
                member instanceof Field field
                    ? field.toGenericString()
                    : ((Executable) member).toGenericString());
  }
}
