package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;

/** The password of {@code AUTH}. Immutable. */
public final class ClientPassword {
  private final byte[] expected;

  ClientPassword(String password) {
    expected = password.getBytes(UTF_8);
  }

  /** The comparison's duration depends only on the length of {@code candidate}. */
  public boolean matchesPassword(byte[] candidate) {
    return MessageDigest.isEqual(candidate, expected);
  }
}
