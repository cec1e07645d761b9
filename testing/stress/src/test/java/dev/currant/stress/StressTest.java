package dev.currant.stress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.openjdk.jcstress.JCStress;
import org.openjdk.jcstress.Options;
import org.openjdk.jcstress.infra.collectors.DiskReadCollector;
import org.openjdk.jcstress.infra.collectors.InProcessCollector;
import org.openjdk.jcstress.infra.collectors.TestResult;

/** Runs the jcstress tests. The property {@code stress.options} selects a longer run. */
class StressTest {
  /** One JVM configuration, with the nodes' garbage collector, and 2 s per test. */
  private static final String SHORT_OPTIONS =
      "-iters 2 -time 1000 -strideCount 4 -c 2 -af NONE -sc false -pth false -jvmArgs -XX:+UseZGC";

  @Test
  void noReadIsStaleOrTorn() throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= 2, "jcstress needs two cores");
    Options options =
        new Options(System.getProperty("stress.options", SHORT_OPTIONS).split(" ", -1));
    assertThat(options.parse()).as("stress.options is valid").isTrue();
    JCStress harness = new JCStress(options);

    harness.run(); // Throws an AssertionError for a forbidden outcome or an exception.

    InProcessCollector results = new InProcessCollector();
    DiskReadCollector resultFile = new DiskReadCollector(options.getResultFile(), results);
    resultFile.dump();
    resultFile.close();
    assertThat(
            results.getTestResults().stream()
                .filter(result -> result.getCount(ReadOutcome.CURRENT.name()) > 0)
                .map(TestResult::getName)
                .collect(Collectors.toSet()))
        .as("the tests in which a read was answered")
        .isNotEmpty()
        .isEqualTo(harness.getTests());
  }
}
