/**
 * The near cache and the per-key session checks. They do no I/O and are handed the time, so the
 * simulation runs them too. Not part of the client's public API. See journal/near-cache.md.
 */
package dev.currant.client.cache;
