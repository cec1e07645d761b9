package dev.currant.cluster.status;

import java.security.Security;
import org.conscrypt.Conscrypt;

/**
 * Makes BoringSSL the JVM's default for TLS and signatures until closed. It is for a short-lived
 * process that connects to every node, and ends before the JDK's elliptic-curve code is fully
 * compiled. See journal/thousand-nodes.md.
 */
public final class NativeTls implements AutoCloseable {
  private static final String PROVIDER_NAME = "Conscrypt";

  /** On a platform without the native library, the JDK's providers stay the default. */
  public NativeTls() {
    if (Conscrypt.isAvailable()) {
      Security.insertProviderAt(Conscrypt.newProviderBuilder().setName(PROVIDER_NAME).build(), 1);
    }
  }

  @Override
  public void close() {
    Security.removeProvider(PROVIDER_NAME);
  }
}
