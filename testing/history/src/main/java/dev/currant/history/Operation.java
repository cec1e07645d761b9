package dev.currant.history;

/** A completed client operation on one key. */
public sealed interface Operation permits ReadRecord, WriteRecord {
  /** The {@link #sessionId} of an operation that belongs to no session. */
  int NO_SESSION = -1;

  /** The {@link #sessionId} of a write that another process sent, and checks the order of. */
  int OTHER_PROCESS = -2;

  /** A time no later than the moment at which the client sent the request. */
  long sentNanos();

  /** A time no earlier than the moment at which the client received the reply or gave up. */
  long receivedNanos();

  /** The key's index. Indexes are dense: the checker keeps 8 bytes for each up to the highest. */
  int keyIndex();

  /** Operations with one id carry the tokens of all that completed before they were sent. */
  int sessionId();

  long version();

  /** Returns a map key for the pair of session and key. */
  default long packSessionAndKey() {
    return (long) sessionId() << 32 | keyIndex();
  }
}
