/** Writes, votes, group commit and recovery. */
package dev.currant.core.replication;
