package dev.currant.client;

/**
 * The acknowledgement of a write or delete that W replicas have committed.
 *
 * @param version the version that the write received
 */
public record WriteResult(long version) {}
