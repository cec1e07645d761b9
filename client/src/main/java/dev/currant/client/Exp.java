package dev.currant.client;

public final class Exp {
  public static final int[] VARIANTS = java.util.Arrays.stream(System.getenv().getOrDefault("EXP", "0").split(",")).mapToInt(Integer::parseInt).toArray();
  public static volatile int flags;
  public static volatile long originNanos;
  static final long WALL = System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  private Exp() {}
  public static int at(long nanos) { return VARIANTS[(int) Math.floorMod((nanos + WALL) / 2_000_000_000L, (long) VARIANTS.length)]; }
  static boolean on(int bit) { return (flags & bit) != 0; }
}
