package dev.currant.client;

import dev.currant.client.internal.tls.TlsConnector;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/**
 * The certificates that a client accepts from nodes. Host names are always verified. Thread-safe.
 */
public final class TlsTrust {
  final TlsConnector connector;

  private TlsTrust(TlsConnector connector) {
    this.connector = connector;
  }

  /** Trusts what {@code context} trusts, for example {@link SSLContext#getDefault()}. */
  public static TlsTrust wrapContext(SSLContext context) {
    return new TlsTrust(new TlsConnector(context));
  }

  /**
   * Trusts exactly the PEM certificates in {@code file}, such as a cluster's {@code ca.crt}. New
   * connections follow a change of the file within a second.
   */
  public static TlsTrust readCaFile(Path file) throws IOException {
    return new TlsTrust(new TlsConnector(file));
  }

  /**
   * Runs the handshake on a connected socket, under its read timeout. The result owns {@code
   * socket}.
   */
  public Socket secureSocket(Socket socket, String host) throws IOException {
    return connector.secureSocket(socket, host);
  }
}
