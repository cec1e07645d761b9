/**
 * Decides which version a read without a token returns, so that such reads never go backwards.
 *
 * <p>A write <em>takes effect</em> at one instant: the later of the due time that its coordinator
 * chose, and the time at which W of its votes have matured. From that instant on, every copy that
 * proves a read has the write, visible or pending. Each copy knows the instant only within bounds
 * ({@link dev.currant.core.due.DueTime}), and three rules follow:
 *
 * <ol>
 *   <li>The coordinator acknowledges a write only after it has certainly taken effect.
 *   <li>A read selects the highest version that may have taken effect before the read began.
 *   <li>The read returns that version only once it is <em>settled</em>: it has certainly taken
 *       effect.
 * </ol>
 *
 * <p>A version with unknown bounds may have taken effect at any time, and is settled one hold after
 * its installation ({@link dev.currant.core.due.RecentInstalls}). See journal/due-times.md.
 */
package dev.currant.core.due;
