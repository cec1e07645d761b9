package dev.currant.storage.cache;

import static dev.currant.storage.cache.SymbolTables.ID_COUNT;
import static dev.currant.storage.cache.SymbolTables.NO_TABLE;

import dev.currant.storage.compression.SymbolEncoder;
import dev.currant.storage.compression.SymbolTable;
import dev.currant.storage.compression.SymbolTrainer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Selects the table for new records from samples of recent values: an existing table, a newly
 * trained one, or none. Existing records keep their tables. When every id is in use, the rows of
 * the least used table are encoded again, which frees its id. A <i>ratio</i> is the stored size
 * divided by the original size. One background thread owns it.
 */
final class TableSelector {
  /** A table replaces another only if its ratio is below this multiple of the other's. */
  private static final double REQUIRED_IMPROVEMENT = 0.9;

  /** A training takes about 60 ms. While the ratio is steady, one of this many samples gets one. */
  private static final int MAX_TRAINING_INTERVAL = 64;

  /** Each scan step visits 1,024 index cells. */
  private static final int SCAN_STEPS_PER_UPDATE = 128;

  private final SymbolTables tables;
  private final ValueSampler sampler;
  private final CachePartition[] partitions;
  private final SymbolEncoder encoder = new SymbolEncoder();
  private int tableCount;
  private double expectedRatio = 1;
  private int trainingInterval = 1;
  private int samplesSinceTraining;

  TableSelector(SymbolTables tables, ValueSampler sampler, CachePartition[] partitions) {
    this.tables = tables;
    this.sampler = sampler;
    this.partitions = partitions;
  }

  void updateTables() {
    if (tableCount == ID_COUNT - 1) {
      int id = findLeastUsedId();
      for (int step = 0; step < SCAN_STEPS_PER_UPDATE && countRows(id) > 0; step++) {
        partitions[step % partitions.length].reencodeRows(id);
      }
    }
    List<byte[]> samples = sampler.takeSamples();
    if (!samples.isEmpty()
        && (++samplesSinceTraining >= trainingInterval || hasRatioChanged(samples))) {
      int previousId = tables.getCurrentId();
      selectTable(samples);
      samplesSinceTraining = 0;
      trainingInterval =
          tables.getCurrentId() == previousId
              ? Math.min(2 * trainingInterval, MAX_TRAINING_INTERVAL)
              : 1;
    }
  }

  private boolean hasRatioChanged(List<byte[]> samples) {
    double ratio = measureRatio(tables.getTable(tables.getCurrentId()), samples);
    return isImprovement(ratio, expectedRatio) || isImprovement(expectedRatio, ratio);
  }

  /** Trains on half of {@code samples}, and compares the tables on the other half. */
  private void selectTable(List<byte[]> samples) {
    List<byte[]> trainingSet = new ArrayList<>();
    List<byte[]> testSet = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      (index % 2 == 0 ? trainingSet : testSet).add(samples.get(index));
    }
    double[] ratios = new double[ID_COUNT];
    Arrays.setAll(ratios, id -> measureRatio(tables.getTable(id), testSet));
    int bestId = findIdWithMinimum(id -> ratios[id]);
    if (!isImprovement(ratios[bestId], ratios[NO_TABLE])) {
      bestId = NO_TABLE;
    } else if (!isImprovement(ratios[bestId], ratios[tables.getCurrentId()])) {
      bestId = tables.getCurrentId();
    }
    tables.setCurrentId(bestId);
    expectedRatio = ratios[bestId];
    SymbolTable trainedTable = SymbolTrainer.trainTable(trainingSet);
    double trainedRatio = measureRatio(trainedTable, testSet);
    if (isImprovement(trainedRatio, expectedRatio) && publishTable(trainedTable)) {
      expectedRatio = trainedRatio;
    }
  }

  /** Makes {@code table} the current one. Returns false if no id is free. */
  private boolean publishTable(SymbolTable table) {
    int id = findLeastUsedId();
    if (!Arrays.stream(partitions).allMatch(partition -> partition.releaseTable(id))) {
      return false;
    }
    tables.setTable(id, table);
    tables.setCurrentId(id);
    tableCount = Math.max(tableCount, id);
    return true;
  }

  /** Never returns the current id, so the result gains no rows. */
  private int findLeastUsedId() {
    return findIdWithMinimum(id -> id == tables.getCurrentId() ? Double.MAX_VALUE : countRows(id));
  }

  private long countRows(int id) {
    return Arrays.stream(partitions).mapToLong(partition -> partition.getTableRowCount(id)).sum();
  }

  private double measureRatio(SymbolTable table, List<byte[]> samples) {
    if (table.equals(SymbolTable.EMPTY)) {
      return 1;
    }
    long originalBytes = 0;
    long storedBytes = 0;
    for (byte[] sample : samples) {
      originalBytes += sample.length;
      storedBytes += encoder.encodeValue(table, sample);
    }
    return (double) storedBytes / originalBytes;
  }

  private static boolean isImprovement(double ratio, double previousRatio) {
    return ratio < previousRatio * REQUIRED_IMPROVEMENT;
  }

  /** Returns the lowest such id other than {@link SymbolTables#NO_TABLE}. */
  private static int findIdWithMinimum(IntToDoubleFunction costFunction) {
    int bestId = NO_TABLE;
    double minCost = Double.POSITIVE_INFINITY;
    for (int id = NO_TABLE + 1; id < ID_COUNT; id++) {
      double cost = costFunction.applyAsDouble(id);
      if (cost < minCost) {
        bestId = id;
        minCost = cost;
      }
    }
    return bestId;
  }
}
