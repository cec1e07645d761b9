package dev.currant.client;

import java.util.List;

/**
 * One step through the changes of a cluster.
 *
 * @param changes may be empty even if more changes follow
 * @param nextCursor where to continue; store it only after the changes are processed
 * @param caughtUp whether this page ends a pass over all shards. The pages so far then cover every
 *     write that was acknowledged before the pass began.
 */
public record ChangePage(List<Change> changes, String nextCursor, boolean caughtUp) {}
