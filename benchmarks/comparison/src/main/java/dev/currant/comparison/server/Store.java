package dev.currant.comparison.server;

import dev.currant.comparison.mix.StoreClient;
import java.io.IOException;
import java.util.List;

/** The running processes of one store. */
public interface Store extends StoreClient.Factory, AutoCloseable {
  String getName();

  /** Returns one process per region; the last is the far region's, which serves the reads. */
  List<ProcessHandle> getNodes();

  List<ProcessHandle> getLinkEmulators();

  /** Stores every key, unless the directory already has them, and fills the caches. */
  void prepareDataset() throws IOException, InterruptedException;

  /** Returns how many reads the far node could not answer without waiting for another replica. */
  default long fetchRefusedReadCount() {
    return 0;
  }

  @Override
  void close() throws IOException;
}
