package dev.currant.comparison.server;

import dev.currant.comparison.mix.VersionedClient;

/** A store in three emulated regions whose clients have a cache. */
public interface CachingStore extends Store {
  EmulatedRegions getRegions();

  VersionedClient connectVersionedClient(int regionIndex);
}
