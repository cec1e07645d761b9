/** Creates a cluster's shards on empty nodes. See journal/shard-generations.md. */
package dev.currant.cluster.init;
