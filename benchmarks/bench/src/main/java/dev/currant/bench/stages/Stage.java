package dev.currant.bench.stages;

import java.util.Locale;

/** The consecutive stages of a read in a load process. docs/distributed-benchmark.md has them. */
enum Stage {
  GENERATOR,
  QUEUE,
  CACHE_WAIT,
  SEND_DELAY,
  RETRY,
  ROUND_TRIP,
  LATE_POLL,
  COMPLETION;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
