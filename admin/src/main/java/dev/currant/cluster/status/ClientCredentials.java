package dev.currant.cluster.status;

import dev.currant.client.ClientConfig;
import dev.currant.client.PlaintextPasswords;
import dev.currant.client.TlsTrust;
import dev.currant.server.config.Address;
import dev.currant.server.security.User;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * What a tool needs to connect to a cluster's client ports.
 *
 * @param passwordSupplier null to send no {@code AUTH}; its result may change during a rotation
 * @param tlsTrust null for plaintext
 * @param allowsPlaintextPassword whether the password may be sent without TLS beyond loopback
 * @param caFile the source of {@code tlsTrust}, for a library that reads certificates itself
 */
public record ClientCredentials(
    String userName,
    @Nullable Supplier<String> passwordSupplier,
    @Nullable TlsTrust tlsTrust,
    boolean allowsPlaintextPassword,
    @Nullable Path caFile) {
  public static final ClientCredentials NONE = new ClientCredentials(null, null);

  public ClientCredentials(@Nullable String password, @Nullable TlsTrust tlsTrust) {
    this(password, tlsTrust, false);
  }

  public ClientCredentials(
      @Nullable String password, @Nullable TlsTrust tlsTrust, boolean allowsPlaintextPassword) {
    this(
        User.DEFAULT_NAME,
        password == null ? null : () -> password,
        tlsTrust,
        allowsPlaintextPassword,
        null);
  }

  /** Returns the words of {@code AUTH}, or none without a password. */
  public List<String> formatAuthCommand() {
    if (passwordSupplier == null) {
      return List.of();
    }
    return userName.equals(User.DEFAULT_NAME)
        ? List.of("AUTH", passwordSupplier.get())
        : List.of("AUTH", userName, passwordSupplier.get());
  }

  public ClientConfig.Builder configureClient(ClientConfig.Builder builder) {
    builder.setAllowsPlaintextPassword(allowsPlaintextPassword);
    builder.setUser(userName);
    if (passwordSupplier != null) {
      builder.setPasswordSupplier(passwordSupplier);
    }
    return tlsTrust == null ? builder : builder.setTlsTrust(tlsTrust);
  }

  /** Connects, with TLS if configured, and sets the read timeout. The caller sends {@code AUTH}. */
  public Socket openSocket(Address address, int timeoutMillis) throws IOException {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (passwordSupplier != null && tlsTrust == null && !allowsPlaintextPassword) {
      try {
        PlaintextPasswords.requireLoopback(resolved);
      } catch (IOException exception) {
        throw resolved.isUnresolved() ? exception : new PlaintextPasswordException(exception);
      }
    }
    Socket socket = new Socket();
    try {
      socket.connect(resolved, timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      return tlsTrust == null ? socket : tlsTrust.secureSocket(socket, address.host());
    } catch (SSLException exception) {
      socket.close();
      throw new IOException(
          "the TLS handshake failed (%s); check --ca-file, or give --no-tls if the node has no client TLS"
              .formatted(exception.getMessage()),
          exception);
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
  }

  /** Leaves out the password. */
  @Override
  public String toString() {
    return "ClientCredentials";
  }
}
