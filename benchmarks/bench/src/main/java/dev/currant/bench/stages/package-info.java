/** Follows sampled reads through the stages of clients and nodes. See journal/read-stages.md. */
package dev.currant.bench.stages;
