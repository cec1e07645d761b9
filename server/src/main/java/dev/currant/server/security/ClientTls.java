package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server side of clients' TLS. Immutable. */
public final class ClientTls {
  private static final Logger LOG = LoggerFactory.getLogger(ClientTls.class);

  private final TlsContext context;
  private final Instant expiry;
  private final boolean required;

  private ClientTls(TlsIdentity identity, boolean required) throws GeneralSecurityException {
    this.context = new TlsContext(identity);
    this.expiry = identity.chain().getFirst().getNotAfter().toInstant();
    this.required = required;
    if (expiry.isBefore(Instant.now())) {
      LOG.warn("the certificate for clients expired at {}", expiry);
    }
  }

  /** Returns null if the settings name no certificate. */
  static @Nullable ClientTls readTls(NodeConfig config) throws IOException {
    NodeSettings settings = config.getSettings();
    Path caFile = settings.findPath(Setting.TLS_CA_FILE);
    Path chainFile = settings.findPath(Setting.TLS_CERTIFICATE_FILE);
    Path certificateFile = caFile != null ? caFile : chainFile;
    Path keyFile = settings.findPath(Setting.TLS_KEY_FILE);
    if (certificateFile == null && keyFile == null) {
      return null;
    }
    if (certificateFile == null || keyFile == null || (caFile != null && chainFile != null)) {
      throw new ConfigException(
          "client TLS needs tls_key_file and exactly one of tls_ca_file and tls_certificate_file");
    }
    try {
      return new ClientTls(
          caFile == null
              ? TlsIdentity.readIdentity(certificateFile, keyFile)
              : CertificateAuthority.issueIdentity(
                  TlsIdentity.readAuthority(caFile, keyFile), listHosts(config)),
          settings.getBoolean(Setting.TLS_REQUIRED));
    } catch (GeneralSecurityException exception) {
      throw new ConfigException(
          "cannot use %s with %s: %s".formatted(certificateFile, keyFile, exception), exception);
    }
  }

  /** The caller must close the result. */
  public TlsSession createSession() throws GeneralSecurityException {
    return new TlsSession(context);
  }

  public boolean isRequired() {
    return required;
  }

  public Instant getExpiry() {
    return expiry;
  }

  private static Set<String> listHosts(NodeConfig config) {
    Set<String> hosts = new TreeSet<>(List.of("localhost", "127.0.0.1", "::1"));
    config.getNode().addresses().values().forEach(address -> hosts.add(address.host()));
    return hosts;
  }
}
