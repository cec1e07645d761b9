package dev.currant.client;

/**
 * A sequence of calls that never sees a version older than one it has already read or written.
 * Sessions of one client share its connections and its near cache. They are cheap and need no
 * close.
 */
public interface Session extends Commands {
  /**
   * Returns a token that covers every result delivered so far. It has at most 60 characters from
   * {@code A-Za-z0-9_-} at any number of shards, so it is a valid cookie value.
   */
  String exportToken();

  /**
   * Makes later calls see at least what the token's session had seen.
   *
   * @throws IllegalArgumentException if the token is malformed or belongs to another cluster
   */
  void importToken(String token);
}
