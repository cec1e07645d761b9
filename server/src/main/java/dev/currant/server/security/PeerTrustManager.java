package dev.currant.server.security;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts exactly the certificates that were issued with one of the cluster secrets. Thread-safe.
 */
final class PeerTrustManager extends X509ExtendedTrustManager {
  private final List<ClusterSecret> secrets;

  PeerTrustManager(List<ClusterSecret> secrets) {
    this.secrets = secrets;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    verifyCertificate(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private void verifyCertificate(X509Certificate certificate) throws CertificateException {
    if (Login.NodeLogin.readCertificate(certificate).findSecret(secrets) == null) {
      throw new CertificateException("the peer has another cluster secret or cluster_id");
    }
  }
}
