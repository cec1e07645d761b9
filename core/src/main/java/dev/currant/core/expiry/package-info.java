/**
 * Expiry without a write for each key. While the shard's time is the Unix time, each voter's
 * watermarks carry a <em>promise</em>: a clock through which it grants no further reservation that
 * could extend a deadline.
 *
 * <ol>
 *   <li>A voter announces each reservation that may renew a key to all members, ahead of its later
 *       promises ({@code ExpiryPromiser}).
 *   <li>A deadline is final at a member once W voters have promised it, and the key has no
 *       announced reservation above its row ({@code AnnouncedRenewals}).
 *   <li>Each grant reports the <em>bound</em>: the highest promise that its voter knows of. The
 *       sequencer treats a deadline up to the bound as final ({@code ExpiryBound}).
 * </ol>
 *
 * <p>The W voters of a grant and those of a promise share one. So either the sequencer knows the
 * promise, or the reader knows the reservation. The bound is durable and moves with its slots, so
 * no key returns if the wall clocks step back. See journal/expiry-design.md.
 */
package dev.currant.core.expiry;
