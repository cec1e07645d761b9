/** Leases that let clients answer reads from their near caches. */
package dev.currant.core.lease;
