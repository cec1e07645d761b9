package dev.currant.comparison;

import dev.currant.comparison.workload.Dataset;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that describe the data. */
final class DatasetOptions {
  @Option(names = "--keys", description = "The number of keys.")
  private int keyCount;

  @Option(
      names = "--value-bytes",
      split = "-",
      paramLabel = "MIN[-MAX]",
      hideParamSyntax = true,
      description = "The size of the values, or its range.")
  private int[] valueBytes = {100, 300};

  DatasetOptions() {
    this(5_000_000);
  }

  DatasetOptions(int defaultKeyCount) {
    keyCount = defaultKeyCount;
  }

  List<String> formatOptions() {
    return List.of(
        "--keys=" + keyCount,
        "--value-bytes=" + valueBytes[0] + "-" + valueBytes[valueBytes.length - 1]);
  }

  Dataset createDataset() {
    return new Dataset(keyCount, valueBytes[0], valueBytes[valueBytes.length - 1]);
  }
}
