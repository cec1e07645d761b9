package dev.currant.client.internal.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A file of trusted PEM certificates, which may change. Thread-safe. */
final class CaFile {
  private static final System.Logger LOGGER = System.getLogger(CaFile.class.getName());

  private final Path file;
  private volatile SSLContext context;

  /** The content that was last read, whether or not it was valid. Guarded by this. */
  private String lastText;

  CaFile(Path file) throws IOException {
    this.file = file;
    this.lastText = Files.readString(file);
    this.context = createContext(file, lastText);
  }

  SSLContext getContext() {
    return context;
  }

  /**
   * Keeps the last certificates if the file is invalid, or is a pipe, which can be read only once.
   */
  synchronized void reloadFile() {
    try {
      String text = Files.isRegularFile(file) ? Files.readString(file) : lastText;
      if (!text.equals(lastText)) {
        lastText = text;
        context = createContext(file, text);
      }
    } catch (IOException exception) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "keeping the last trusted certificates: {0}",
          exception.toString());
    }
  }

  private static SSLContext createContext(Path file, String text) throws IOException {
    byte[] pemBytes =
        text.replaceFirst("^\uFEFF", "")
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
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          file + " must contain PEM certificates: " + exception.getMessage(), exception);
    }
  }
}
