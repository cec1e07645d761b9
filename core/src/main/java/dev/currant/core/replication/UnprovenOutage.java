package dev.currant.core.replication;

import dev.currant.core.spi.Generation;

/**
 * The clocks between the end of all N disks, of which W are unproven, and their voters' common
 * recovery. If the disks were current, no voter gave a watermark in between. So a read replica that
 * stopped there proves that they were old.
 *
 * @param generation the shard's during that recovery
 * @param startClock no watermark on those disks exceeds it
 * @param endClock none of their voters was voting at this clock
 */
record UnprovenOutage(Generation generation, long startClock, long endClock) {
  boolean containsClock(long clock) {
    return startClock < clock && clock < endClock;
  }
}
