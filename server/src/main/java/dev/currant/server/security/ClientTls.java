package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.NodeSettings;
import dev.currant.server.config.Setting;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server side of clients' TLS. Immutable. */
public final class ClientTls {
  private static final Logger LOG = LoggerFactory.getLogger(ClientTls.class);

  private final SslContext context;
  private final Instant expiry;
  private final boolean required;

  private ClientTls(TlsIdentity identity, boolean required) throws IOException {
    this.context =
        SslContextBuilder.forServer(identity.key(), identity.chain())
            .sslProvider(SslProvider.JDK)
            .protocols("TLSv1.3", "TLSv1.2")
            .ciphers(
                List.of(
                    "TLS_AES_128_GCM_SHA256",
                    "TLS_AES_256_GCM_SHA384",
                    "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
                    "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"))
            .build();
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

  /** {@code handshakeExecutor} keeps public-key operations off the event loops. */
  public SslHandler createHandler(ByteBufAllocator allocator, Executor handshakeExecutor) {
    return context.newHandler(allocator, handshakeExecutor);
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
