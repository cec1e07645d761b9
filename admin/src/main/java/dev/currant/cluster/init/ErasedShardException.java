package dev.currant.cluster.init;

import java.io.IOException;
import java.util.List;

/** Reports that the cluster exists, and that some of its shards have lost every copy. */
public final class ErasedShardException extends IOException {
  private static final long serialVersionUID = 1;

  ErasedShardException(List<Integer> shardIndexes) {
    super(
        "the cluster was created before, but no voter has the data of the shards %s. Restore a voter's data directory, or start each empty, as with 'cluster init --shard %d --force'"
            .formatted(shardIndexes, shardIndexes.getFirst()));
  }
}
