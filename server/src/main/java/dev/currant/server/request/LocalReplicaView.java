package dev.currant.server.request;

import dev.currant.core.api.ReplicaReader;
import dev.currant.core.move.SlotAccess;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.storage.cache.KeyPrefetcher;

/** One I/O thread's access to one incarnation of the local replica. */
public record LocalReplicaView(
    ReplicaInstance instance, ReplicaReader reader, KeyPrefetcher prefetcher, SlotAccess slots) {}
