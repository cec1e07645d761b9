package dev.currant.storage.compression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds a table from sample values. Each round parses the samples with the table of the previous
 * round, and keeps the tokens and concatenations of adjacent tokens with the highest scores. A
 * token is a code, or {@link SymbolTable#CODE_COUNT} plus an escaped byte.
 */
public final class SymbolTrainer {
  private static final int ROUND_COUNT = 8;
  private static final int TOKEN_COUNT = 2 * SymbolTable.CODE_COUNT;

  /** A rarer pair is unlikely to occur outside the samples. */
  private static final int MIN_PAIR_COUNT = 4;

  private final int[] tokenCounts = new int[TOKEN_COUNT];
  private final int[] pairCounts = new int[TOKEN_COUNT * TOKEN_COUNT];

  private SymbolTrainer() {}

  public static SymbolTable trainTable(List<byte[]> samples) {
    SymbolTrainer trainer = new SymbolTrainer();
    SymbolTable table = new SymbolTable(List.of());
    for (int round = 1; round <= ROUND_COUNT; round++) {
      table = trainer.refineTable(table, samples, /* mergesPairs= */ round < ROUND_COUNT);
    }
    return table;
  }

  private SymbolTable refineTable(SymbolTable table, List<byte[]> samples, boolean mergesPairs) {
    Arrays.fill(tokenCounts, 0);
    Arrays.fill(pairCounts, 0);
    for (byte[] sample : samples) {
      countTokens(table, sample);
    }
    Map<Symbol, Integer> scores = new HashMap<>();
    for (int token = 0; token < TOKEN_COUNT; token++) {
      if (tokenCounts[token] > 0) {
        addScore(scores, getSymbol(table, token), tokenCounts[token]);
        if (mergesPairs) {
          addPairScores(scores, table, token);
        }
      }
    }
    List<Map.Entry<Symbol, Integer>> ranking = new ArrayList<>(scores.entrySet());
    ranking.sort(Map.Entry.<Symbol, Integer>comparingByValue().reversed());
    return new SymbolTable(ranking.stream().map(Map.Entry::getKey).toList());
  }

  private void countTokens(SymbolTable table, byte[] sample) {
    byte[] paddedSample = Arrays.copyOf(sample, sample.length + Symbol.MAX_BYTES);
    int previousToken = -1;
    for (int offset = 0; offset < sample.length; ) {
      int code = table.findCode(paddedSample, offset);
      int token =
          code == SymbolTable.ESCAPE_CODE
              ? SymbolTable.CODE_COUNT + Byte.toUnsignedInt(sample[offset])
              : code;
      tokenCounts[token]++;
      if (previousToken >= 0) {
        pairCounts[previousToken * TOKEN_COUNT + token]++;
      }
      previousToken = token;
      offset += table.getLength(code);
    }
  }

  private void addPairScores(Map<Symbol, Integer> scores, SymbolTable table, int firstToken) {
    Symbol prefix = getSymbol(table, firstToken);
    for (int token = 0; token < TOKEN_COUNT; token++) {
      int count = pairCounts[firstToken * TOKEN_COUNT + token];
      if (count >= MIN_PAIR_COUNT) {
        Symbol suffix = getSymbol(table, token);
        if (prefix.length() + suffix.length() <= Symbol.MAX_BYTES) {
          addScore(scores, prefix.appendSymbol(suffix), count);
        }
      }
    }
  }

  private static void addScore(Map<Symbol, Integer> scores, Symbol symbol, int count) {
    // A byte without a symbol costs two bytes and a mispredicted branch, so single bytes weigh
    // more.
    int weight = symbol.length() == 1 ? 8 : symbol.length() + 2;
    scores.merge(symbol, count * weight, Integer::sum);
  }

  private static Symbol getSymbol(SymbolTable table, int token) {
    return token < SymbolTable.CODE_COUNT
        ? table.getSymbol(token)
        : Symbol.fromByte(token - SymbolTable.CODE_COUNT);
  }
}
