package dev.currant.client;

import org.jspecify.annotations.Nullable;

/** The outcomes of a batch read, indexed like its keys. Each item is a result or an error. */
public final class BatchResult {
  /** Each element is a {@link ReadResult} or a {@link CurrantException}. */
  private final Object[] outcomes;

  /**
   * Takes ownership of {@code outcomes}: a {@link ReadResult} or {@link CurrantException} per key.
   */
  public BatchResult(Object[] outcomes) {
    this.outcomes = outcomes;
  }

  public int getItemCount() {
    return outcomes.length;
  }

  /**
   * Returns the result for the key at {@code index}.
   *
   * @throws CurrantException if the read of that key failed
   */
  public ReadResult getResult(int index) {
    if (outcomes[index] instanceof CurrantException error) {
      throw error;
    }
    return (ReadResult) outcomes[index];
  }

  /** Returns the error for the key at {@code index}, or null if its read succeeded. */
  public @Nullable CurrantException getError(int index) {
    return outcomes[index] instanceof CurrantException error ? error : null;
  }
}
