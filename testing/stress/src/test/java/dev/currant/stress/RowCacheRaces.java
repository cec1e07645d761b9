package dev.currant.stress;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.L_Result;

/** A read without a lock races with each way in which the cache changes a record. */
public final class RowCacheRaces {
  private RowCacheRaces() {}

  /** Each value fits in the key's record, which its sequence lock protects. */
  @JCStressTest
  @State
  public static class UpdateInPlace extends ReadRace {
    private static final SharedCache CACHE = new SharedCache(1, 512, 400);

    @Actor
    public void runWriter() {
      CACHE.installNextRow();
    }

    @Actor
    public void runReader(L_Result result) {
      result.r1 = CACHE.readRecentRow();
    }
  }

  /** Each value is too large or too small for the key's record, and gets a new one. */
  @JCStressTest
  @State
  public static class Relocation extends ReadRace {
    private static final SharedCache CACHE = new SharedCache(1, 4000, 100);

    @Actor
    public void runWriter() {
      CACHE.installNextRow();
    }

    @Actor
    public void runReader(L_Result result) {
      result.r1 = CACHE.readRecentRow();
    }
  }

  /** The rows exceed the cache, which reuses a record's memory a few writes later. */
  @JCStressTest
  @State
  public static class MemoryReuse extends ReadRace {
    private static final SharedCache CACHE = new SharedCache(500, 12_000, 9000);

    @Actor
    public void runWriter() {
      CACHE.installNextRow();
    }

    @Actor
    public void runReader(L_Result result) {
      result.r1 = CACHE.readRecentRow();
    }
  }
}
