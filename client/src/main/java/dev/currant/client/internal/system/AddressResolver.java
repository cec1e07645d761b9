package dev.currant.client.internal.system;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Resolves host names through the JVM, whose cache belongs to the application and has no way to
 * drop one entry. That cache is case-sensitive, and DNS and the system's hosts file are not. So a
 * name gets a new lookup by a change of its letters' case. Thread-safe. See
 * journal/bug-512-new-address-is-used-late.md.
 */
final class AddressResolver {
  private final Map<String, Integer> expiryCounts = new ConcurrentHashMap<>();

  /** The result has {@code host} as its name, and is unresolved if the lookup fails. */
  InetSocketAddress resolveAddress(String host, int port) {
    int expiryCount = expiryCounts.getOrDefault(host, 0);
    if (expiryCount == 0) {
      return new InetSocketAddress(host, port);
    }
    try {
      InetAddress address = InetAddress.getByName(invertCase(host, expiryCount));
      return new InetSocketAddress(InetAddress.getByAddress(host, address.getAddress()), port);
    } catch (UnknownHostException exception) {
      // The JDK's own hosts file, jdk.net.hosts.file, is case-sensitive.
      return new InetSocketAddress(host, port);
    }
  }

  void expireAddress(String host) {
    // The zone of an IPv6 address is case-sensitive.
    if (!host.contains(":")) {
      expiryCounts.merge(host, 1, Integer::sum);
    }
  }

  /** Inverts the case of the n-th ASCII letter if bit n of {@code letterMask} is set. */
  private static String invertCase(String host, int letterMask) {
    char[] characters = host.toCharArray();
    int remainingMask = letterMask;
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] < 128 && Character.isLetter(characters[index])) {
        characters[index] ^= (char) ((remainingMask & 1) * ('a' ^ 'A'));
        remainingMask >>>= 1;
      }
    }
    return new String(characters);
  }
}
