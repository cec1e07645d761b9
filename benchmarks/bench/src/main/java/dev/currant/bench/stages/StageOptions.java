package dev.currant.bench.stages;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Whether and how a process samples reads.
 *
 * @param sampleInterval one in this many reads is sampled; 0 for none
 * @param slowReadFile the CSV file for the sampled slow reads, or null
 */
public record StageOptions(int sampleInterval, @Nullable Path slowReadFile) {
  public static final StageOptions NONE = new StageOptions(0, null);

  public boolean isEnabled() {
    return sampleInterval > 0;
  }
}
