package dev.currant.storage.compression;

import static dev.currant.storage.compression.SymbolTable.BYTE_CODE_COUNT;
import static dev.currant.storage.compression.SymbolTable.CODE_BITS;
import static dev.currant.storage.compression.SymbolTable.CODE_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds a table from sample values. Each round parses the samples with the table of the previous
 * round, and keeps the symbols and concatenations of adjacent symbols with the highest scores.
 */
public final class SymbolTrainer {
  private static final int ROUND_COUNT = 8;

  /** A rarer pair is unlikely to occur outside the samples. */
  private static final int MIN_PAIR_COUNT = 3;

  private final int[] codeCounts = new int[CODE_COUNT];

  /** The two codes of each pair of adjacent symbols in the samples. */
  private final int[] pairs;

  private int pairCount;

  private SymbolTrainer(int sampleBytes) {
    pairs = new int[sampleBytes];
  }

  public static SymbolTable trainTable(List<byte[]> samples) {
    SymbolTrainer trainer =
        new SymbolTrainer(samples.stream().mapToInt(sample -> sample.length).sum());
    SymbolTable table = SymbolTable.EMPTY;
    for (int round = 1; round <= ROUND_COUNT; round++) {
      table = trainer.refineTable(table, samples, /* mergesPairs= */ round < ROUND_COUNT);
    }
    return table;
  }

  private SymbolTable refineTable(SymbolTable table, List<byte[]> samples, boolean mergesPairs) {
    Arrays.fill(codeCounts, 0);
    pairCount = 0;
    for (byte[] sample : samples) {
      countCodes(table, sample);
    }
    Map<Symbol, Integer> scores = new HashMap<>();
    for (int code = BYTE_CODE_COUNT; code < CODE_COUNT; code++) {
      if (codeCounts[code] > 0) {
        addScore(scores, table.getSymbol(code), codeCounts[code]);
      }
    }
    if (mergesPairs) {
      addPairScores(scores, table);
    }
    List<Map.Entry<Symbol, Integer>> ranking = new ArrayList<>(scores.entrySet());
    ranking.sort(Map.Entry.<Symbol, Integer>comparingByValue().reversed());
    return new SymbolTable(ranking.stream().map(Map.Entry::getKey).toList());
  }

  private void countCodes(SymbolTable table, byte[] sample) {
    byte[] paddedSample = Arrays.copyOf(sample, sample.length + Symbol.MAX_BYTES);
    int previousCode = -1;
    for (int offset = 0; offset < sample.length; ) {
      int code = table.findCode(paddedSample, offset);
      codeCounts[code]++;
      if (previousCode >= 0) {
        pairs[pairCount++] = (previousCode << CODE_BITS) | code;
      }
      previousCode = code;
      offset += table.getLength(code);
    }
  }

  private void addPairScores(Map<Symbol, Integer> scores, SymbolTable table) {
    Arrays.sort(pairs, 0, pairCount);
    for (int start = 0, end = 0; start < pairCount; start = end) {
      while (end < pairCount && pairs[end] == pairs[start]) {
        end++;
      }
      if (end - start >= MIN_PAIR_COUNT) {
        Symbol prefix = table.getSymbol(pairs[start] >>> CODE_BITS);
        Symbol suffix = table.getSymbol(pairs[start] & (CODE_COUNT - 1));
        if (prefix.length() + suffix.length() <= Symbol.MAX_BYTES) {
          addScore(scores, prefix.appendSymbol(suffix), end - start);
        }
      }
    }
  }

  private static void addScore(Map<Symbol, Integer> scores, Symbol symbol, int count) {
    scores.merge(symbol, count * symbol.length(), Integer::sum);
  }
}
