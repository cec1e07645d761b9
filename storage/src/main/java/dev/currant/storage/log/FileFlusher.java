package dev.currant.storage.log;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** The system call that makes a batch durable. Tests substitute slow and failing ones. */
public interface FileFlusher {
  FileFlusher FDATASYNC = channel -> channel.force(false);

  void flushFile(FileChannel channel) throws IOException;
}
