package dev.currant.server.security;

import org.jspecify.annotations.Nullable;

/**
 * What an authenticated connection may do.
 *
 * @param keys null if the role applies to all keys
 */
public record User(String name, Role role, @Nullable KeyPermissions keys) {
  /** The name of {@code AUTH} without one. Its password selects the role. */
  public static final String DEFAULT_NAME = "default";

  public static final User UNAUTHENTICATED = createDefaultUser(Role.UNAUTHENTICATED);

  /** Another node, or any client of a node without passwords. */
  public static final User UNRESTRICTED = createDefaultUser(Role.ADMIN);

  static User createDefaultUser(Role role) {
    return new User(DEFAULT_NAME, role, null);
  }

  /** Returns whether a scan, the changes feed or a diagnostic may show {@code key}. */
  public boolean canReadKey(byte[] key) {
    return keys == null || keys.canReadKey(key, 0, key.length);
  }

  public boolean canReadAllKeys() {
    return keys == null || keys.canReadAllKeys();
  }
}
