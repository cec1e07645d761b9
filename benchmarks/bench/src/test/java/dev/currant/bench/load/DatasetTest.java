package dev.currant.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.scenario.Scenario;
import dev.currant.history.ReadRecord;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DatasetTest {
  private final Dataset dataset =
      new Dataset(1, new Scenario.Catalog(10, 100, 300), new int[0], Dataset.Writer.SINGLE_PROCESS);

  @Test
  void identifiesOnlyIntactValueOfItsKey() {
    byte[] value = dataset.createValue(3, 42);
    assertThat(dataset.identifyValue(3, value)).isEqualTo(42);
    assertThat(dataset.identifyValue(4, value)).isEqualTo(ReadRecord.CORRUPT_VALUE);
    assertThat(dataset.identifyValue(3, Arrays.copyOf(value, 99)))
        .isEqualTo(ReadRecord.CORRUPT_VALUE);
    for (int index = 0; index < value.length; index++) {
      byte[] damaged = value.clone();
      damaged[index] ^= 1;
      assertThat(dataset.identifyValue(3, damaged)).isEqualTo(ReadRecord.CORRUPT_VALUE);
    }
  }
}
