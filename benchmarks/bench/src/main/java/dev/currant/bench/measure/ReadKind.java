package dev.currant.bench.measure;

/** A subset of the reads that the report lists separately. */
public enum ReadKind {
  SINGLE("single"),
  /** A single read that the near cache did not answer. It also counts as {@link #SINGLE}. */
  CACHE_MISS("single, cache miss"),
  PAGE("page");

  /** The reads of one kind in a whole-run group. */
  public record Group(ReadKind kind, RequestGroup requests) {}

  /** The statistics of a {@link Group}. */
  public record Row(Group group, RequestSummary summary) {}

  private final String label;

  ReadKind(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }
}
