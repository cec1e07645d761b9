package dev.currant.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Where a client may send a password without TLS by default. */
public final class PlaintextPasswords {
  private PlaintextPasswords() {}

  /** The caller must connect to this {@code address} instance, without a second name lookup. */
  public static void requireLoopback(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    if (!address.getAddress().isLoopbackAddress()) {
      throw new IOException(
          "the password would be sent unencrypted to "
              + address.getHostString()
              + "; give --ca-file (setCaFile) for TLS, or --no-tls (setAllowsPlaintextPassword) to allow that");
    }
  }
}
