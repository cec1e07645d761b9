package dev.currant.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses PRODUCT_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.currant");

  /** For each module, the other modules that it may use. */
  private static final Map<String, Set<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("protocol", Set.of()),
          Map.entry("core", Set.of("protocol")),
          Map.entry("storage", Set.of("protocol", "core")),
          Map.entry("server", Set.of("protocol", "core", "storage")),
          Map.entry("client", Set.of("protocol")),
          Map.entry("history", Set.of("protocol")),
          Map.entry("transfer", Set.of("protocol", "client")),
          Map.entry("cluster", Set.of("protocol", "core", "server", "client")),
          Map.entry(
              "simulation",
              Set.of("protocol", "core", "storage", "server", "client", "history", "transfer")),
          Map.entry("bench", Set.of("protocol", "server", "client", "history", "cluster")),
          Map.entry(
              "cli",
              Set.of(
                  "core",
                  "protocol",
                  "server",
                  "client",
                  "history",
                  "cluster",
                  "simulation",
                  "transfer",
                  "bench")));

  /** Members, as {@code class.member}, whose result or effect the simulation cannot control. */
  private static final Pattern NONDETERMINISTIC_MEMBERS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(?!arraycopy).*",
              "java\\.lang\\.(Thread(?!Local)|Runtime\\.|Process).*",
              "java\\.lang\\.Object\\.(wait|notify).*",
              "java\\.lang\\.(Strict)?Math\\.random",
              "java\\.time\\.(\\w+\\.now|(Clock|InstantSource)\\..*)",
              "java\\.util\\.(Timer|Date)\\..*",
              "java\\.util\\.UUID\\.randomUUID",
              "java\\.util\\.random\\.RandomGenerator(Factory)?\\.(of|getDefault)",
              "java\\.util\\.concurrent\\.(Executors|Thread|ForkJoin|Scheduled|locks\\.LockSupport).*",
              "java\\.util\\.concurrent\\.(TimeUnit\\.sleep|CompletableFuture\\.\\w+Async)",
              "java\\..*\\.parallel(Stream)?",
              "java\\.(net(?!\\.\\w+Exception)|nio\\.channels|nio\\.file|security)\\..*",
              "java\\.io\\.(File|RandomAccessFile).*",
              "(io\\.netty|org\\.rocksdb)\\..*"));

  /** Logging, the interrupt status, stream interfaces, and the fields of an address. */
  private static final Pattern DETERMINISTIC_CLIENT_MEMBERS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(System\\.getLogger|Thread\\.(currentThread|interrupt))",
              "java\\.net\\.InetSocketAddress\\.(?!<init>).*",
              "java\\.nio\\.channels\\.\\w*ByteChannel\\..*"));

  /** Members that code on injected event loops must not use either. */
  private static final Pattern SYSTEM_TIME_MEMBERS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)",
              "java\\.time\\.(\\w+\\.now|(Clock|InstantSource)\\..*)",
              "java\\.lang\\.Thread\\.sleep",
              "java\\.util\\.concurrent\\.TimeUnit\\.sleep",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Timeout|delayedExecutor)",
              "dev\\.currant\\..*\\.SystemClock\\..*"));

  private static final ArchRule INJECTED_TIME_RULE =
      noClasses()
          .should()
          .accessTargetWhere(
              describe(
                  "it is a real clock or timer",
                  access ->
                      SYSTEM_TIME_MEMBERS
                          .matcher(access.getTargetOwner().getName() + "." + access.getName())
                          .matches()));

  private static final ArchRule DETERMINISM_RULE =
      noClasses()
          .should()
          .accessTargetWhere(
              describe(
                  "it is a real clock, thread, socket, file or unseeded random source",
                  ArchitectureTest::isNondeterministic));

  @Test
  void modulesDependOnlyOnLowerModules() {
    assertThat(PRODUCT_CLASSES.stream().map(ArchitectureTest::getModule).distinct())
        .contains("protocol", "core", "storage", "server", "client", "cluster")
        .isSubsetOf(ALLOWED_DEPENDENCIES.keySet());
    ALLOWED_DEPENDENCIES.forEach(
        (module, allowedModules) ->
            noClasses()
                .that()
                .resideInAPackage("dev.currant." + module + "..")
                .should()
                .dependOnClassesThat(
                    describe(
                        "are in a module other than " + allowedModules,
                        type ->
                            type.getPackageName().startsWith("dev.currant.")
                                && !getModule(type).equals(module)
                                && !allowedModules.contains(getModule(type))))
                .allowEmptyShould(true)
                .check(PRODUCT_CLASSES));
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.currant.(**)").should().beFreeOfCycles().check(PRODUCT_CLASSES);
  }

  /** The public package reads the files that the application names. TLS needs secure randomness. */
  @Test
  void clientIsDeterministicAboveItsPlatform() {
    noClasses()
        .that()
        .resideInAPackage("dev.currant.client.internal..")
        .and()
        .resideOutsideOfPackages("..internal.system", "..internal.tls")
        .should()
        .accessTargetWhere(
            describe(
                "it is a real clock, thread, socket, file or unseeded random source",
                access ->
                    isNondeterministic(access)
                        && !DETERMINISTIC_CLIENT_MEMBERS
                            .matcher(access.getTargetOwner().getName() + "." + access.getName())
                            .matches()))
        .check(PRODUCT_CLASSES);
  }

  @Test
  void onlyTheSimulationUsesClientInternalsOtherThanTraces() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.currant.client..", "dev.currant.simulation..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("dev.currant.client.internal..")
                .and(
                    JavaClass.Predicates.resideOutsideOfPackage(
                        "dev.currant.client.internal.trace")))
        .check(PRODUCT_CLASSES);
  }

  @Test
  void onlyTheBenchmarkUsesClientTraces() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.currant.client..", "dev.currant.bench..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.currant.client.internal.trace")
        .check(PRODUCT_CLASSES);
  }

  @Test
  void coreIsDeterministic() {
    DETERMINISM_RULE.check(
        PRODUCT_CLASSES.that(
            describe("core", type -> List.of("core", "protocol").contains(getModule(type)))));
  }

  @Test
  void requestPathUsesOnlyTheInjectedClock() {
    INJECTED_TIME_RULE.check(
        PRODUCT_CLASSES.that(
            describe(
                "the request path",
                type ->
                    type.getName()
                        .matches(
                            "dev\\.currant\\.server\\.((io|command|request|resp|forward|membership|metrics)\\.|RequestServer|\\w+Monitor).*"))));
    assertThat(
            INJECTED_TIME_RULE
                .evaluate(new ClassFileImporter().importClasses(ClockUser.class))
                .hasViolation())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ClockUser.class,
        ThreadUser.class,
        SocketUser.class,
        FileUser.class,
        RandomUser.class,
        ShuffleUser.class
      })
  void determinismRuleDetectsViolations(Class<?> violator) {
    JavaClasses classes = new ClassFileImporter().importClasses(violator);
    assertThat(DETERMINISM_RULE.evaluate(classes).hasViolation()).isTrue();
  }

  private static String getModule(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String owner = access.getTargetOwner().getName();
    boolean isUnseededRandom =
        owner.matches("java\\.util\\.(Splittable)?Random")
            && access.getName().equals("<init>")
            && access instanceof JavaCodeUnitAccess<?> call
            && call.getTarget().getRawParameterTypes().isEmpty();
    boolean isUnseededShuffle =
        access.getTarget().getFullName().equals("java.util.Collections.shuffle(java.util.List)");
    return isUnseededRandom
        || isUnseededShuffle
        || NONDETERMINISTIC_MEMBERS.matcher(owner + "." + access.getName()).matches();
  }

  static final class ClockUser {
    LongSupplier getClock() {
      return System::nanoTime;
    }
  }

  static final class ThreadUser {
    void startThread(Runnable task) {
      new Thread(task).start();
    }
  }

  static final class SocketUser {
    Socket createSocket() {
      return new Socket();
    }
  }

  static final class FileUser {
    long getSize(Path file) throws IOException {
      return Files.size(file);
    }
  }

  static final class RandomUser {
    SplittableRandom createRandom() {
      return new SplittableRandom();
    }
  }

  static final class ShuffleUser {
    void shuffleItems(List<?> items) {
      Collections.shuffle(items);
    }
  }
}
