/** Adds and removes shards, and moves slots between them. See journal/resharding.md. */
package dev.currant.cluster.reshard;
