package dev.currant.simulation.storage;

/** The rows that every replica holds before a run. They have a version but no value. */
public interface Catalog {
  long getVersion(int keyIndex);

  /** Returns the write history of a row that has been cached since long before the run. */
  long createWriteHistory(int keyIndex);
}
