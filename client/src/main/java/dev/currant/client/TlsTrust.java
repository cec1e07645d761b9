package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.internal.tls.TlsConnector;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The certificates that a client accepts from nodes. Host names are always verified. Immutable. */
public final class TlsTrust {
  final TlsConnector connector;

  private TlsTrust(SSLContext context) {
    connector = new TlsConnector(context);
  }

  /** Trusts what {@code context} trusts, for example {@link SSLContext#getDefault()}. */
  public static TlsTrust wrapContext(SSLContext context) {
    return new TlsTrust(context);
  }

  /** Trusts exactly the PEM certificates in {@code file}, such as a cluster's {@code ca.crt}. */
  public static TlsTrust readCaFile(Path file) throws IOException {
    byte[] pemBytes =
        Files.readString(file)
            .replaceFirst("^\uFEFF", "")
            .replaceAll("(?m)^[ \t]+|[ \t]+$", "")
            .strip()
            .getBytes(UTF_8);
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pemBytes))) {
        store.setCertificateEntry("ca" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new CertificateException("it is empty");
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return new TlsTrust(context);
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          file + " must contain PEM certificates: " + exception.getMessage(), exception);
    }
  }

  /**
   * Runs the handshake on a connected socket, under its read timeout. The result owns {@code
   * socket}.
   */
  public Socket secureSocket(Socket socket, String host) throws IOException {
    return connector.secureSocket(socket, host);
  }
}
