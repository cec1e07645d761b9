package dev.currant.storage;

/** What a data directory belongs to. A node refuses a directory with other values. */
public record NodeIdentity(
    String clusterId, String nodeId, int replicaCount, int writeQuorum, long slotMapHash) {}
