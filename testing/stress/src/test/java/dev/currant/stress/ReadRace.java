package dev.currant.stress;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Outcome;

/**
 * Grades each {@link ReadOutcome} for the tests that extend it. A cache or a shard costs too much
 * to create per sample, so all samples of a test share one.
 */
@Outcome(id = "CURRENT", expect = ACCEPTABLE, desc = "The completed write or a newer one")
@Outcome(id = "NO_ANSWER", expect = ACCEPTABLE, desc = "The read takes the slow path")
@Outcome(id = "STALE", expect = FORBIDDEN, desc = "Older than the completed write")
@Outcome(id = "TORN", expect = FORBIDDEN, desc = "Key, version and value are not of one write")
public abstract class ReadRace {}
