package dev.currant.client.internal.tls;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;

/** Creates client TLS sockets and engines, and verifies host names. Thread-safe. */
public final class TlsConnector {
  private static final Integer DNS_NAME_TYPE = 2;

  private final Supplier<SSLContext> contextSupplier;
  private final Runnable reloadAction;

  public TlsConnector(SSLContext context) {
    this.contextSupplier = () -> context;
    this.reloadAction = () -> {};
  }

  /** Trusts the PEM certificates in {@code file}, as of the last {@link #reloadTrust}. */
  public TlsConnector(Path file) throws IOException {
    CaFile caFile = new CaFile(file);
    this.contextSupplier = caFile::getContext;
    this.reloadAction = caFile::reloadFile;
  }

  /** Reads the CA file again, if there is one. */
  public void reloadTrust() {
    reloadAction.run();
  }

  /**
   * Runs the handshake on a connected socket, under its read timeout. The result owns {@code
   * socket}.
   */
  public Socket secureSocket(Socket socket, String host) throws IOException {
    reloadTrust();
    SSLContext context = contextSupplier.get();
    // A node rejects a server name with an underscore, and no provider sends an address as one.
    String peerHost = isVerifiedByHandshake(host) ? host : socket.getInetAddress().getHostAddress();
    SSLSocket tlsSocket =
        (SSLSocket)
            context.getSocketFactory().createSocket(socket, peerHost, socket.getPort(), true);
    tlsSocket.setSSLParameters(createParameters(host));
    tlsSocket.startHandshake();
    finishHostVerification(tlsSocket.getSession(), host);
    return tlsSocket;
  }

  public SSLEngine createEngine(InetSocketAddress address) {
    SSLEngine engine =
        contextSupplier.get().createSSLEngine(address.getHostString(), address.getPort());
    engine.setUseClientMode(true);
    engine.setSSLParameters(createParameters(address.getHostString()));
    return engine;
  }

  /**
   * Verifies a {@code host} that the handshake left unverified: the certificate must name it
   * exactly. Call it before sending any data.
   */
  static void finishHostVerification(SSLSession session, String host) throws IOException {
    if (isVerifiedByHandshake(host)) {
      return;
    }
    Collection<List<?>> names;
    try {
      names = ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
    } catch (CertificateException exception) {
      throw new SSLException("the certificate of " + host + " is malformed", exception);
    }
    if (names == null
        || names.stream()
            .filter(name -> name.get(0).equals(DNS_NAME_TYPE))
            .noneMatch(name -> host.equalsIgnoreCase((String) name.get(1)))) {
      throw new SSLException("the certificate does not name the host " + host);
    }
  }

  /** The JDK's host name check rejects every name with an underscore, which DNS resolves. */
  private static boolean isVerifiedByHandshake(String host) {
    return host.indexOf('_') < 0;
  }

  private SSLParameters createParameters(String host) {
    SSLParameters parameters = contextSupplier.get().getDefaultSSLParameters();
    parameters.setEndpointIdentificationAlgorithm(isVerifiedByHandshake(host) ? "HTTPS" : null);
    return parameters;
  }
}
