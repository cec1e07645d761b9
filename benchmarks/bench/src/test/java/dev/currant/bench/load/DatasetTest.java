package dev.currant.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.bench.scenario.Scenario;
import dev.currant.bench.scenario.ValueFormat;
import dev.currant.history.ReadRecord;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.ObjectMapper;

class DatasetTest {
  @Test
  void jsonValuesParseAndHaveTheRequestedLength() {
    ObjectMapper mapper = new ObjectMapper();
    for (int length = 40; length < 400; length++) {
      byte[] value = createDataset(length, length, ValueFormat.JSON).createValue(3, length);
      assertThat(value).hasSize(length);
      assertThat(mapper.readTree(value).get("title").asText()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void identifiesOnlyIntactValueOfItsKey(ValueFormat format) {
    Dataset dataset = createDataset(100, 300, format);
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

  private static Dataset createDataset(int minValueBytes, int maxValueBytes, ValueFormat format) {
    var catalog = new Scenario.Catalog(10, minValueBytes, maxValueBytes, format);
    return new Dataset(1, catalog, new int[0], Dataset.Writer.SINGLE_PROCESS);
  }
}
