package dev.currant.client;

import dev.currant.client.internal.config.ClientSettings;
import dev.currant.client.internal.config.Login;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The immutable settings of a {@link CurrantClient}. Only a seed is required. */
public final class ClientConfig {
  final ClientSettings settings;

  private ClientConfig(Builder builder) {
    settings =
        new ClientSettings(
            List.copyOf(builder.seeds),
            builder.region,
            builder.createLogin(),
            builder.tlsTrust == null ? null : builder.tlsTrust.connector,
            builder.allowsPlaintextPassword,
            builder.nearCacheBytes,
            builder.ioThreadCount,
            builder.maxInFlightRequests,
            builder.hedgeBudgetRatio,
            builder.duplicatesFailoverReads,
            builder.connectTimeout,
            builder.coalescingInterval,
            builder.callbackExecutor);
  }

  public static Builder createBuilder() {
    return new Builder();
  }

  /** Collects settings. Each setter throws {@link IllegalArgumentException} for a bad value. */
  public static final class Builder {
    private final List<InetSocketAddress> seeds = new ArrayList<>();
    private @Nullable String region;
    private @Nullable String userName = System.getenv("CURRANT_USER");
    private @Nullable Supplier<String> passwordSupplier =
        createConstantSupplier(System.getenv("CURRANT_PASSWORD"));
    private @Nullable TlsTrust tlsTrust;
    private boolean allowsPlaintextPassword;
    private long nearCacheBytes;
    private int ioThreadCount = 1;
    private int maxInFlightRequests = 65_536;
    private double hedgeBudgetRatio = 0.02;
    private boolean duplicatesFailoverReads = true;
    private Duration connectTimeout = Duration.ofSeconds(5);
    private Duration coalescingInterval = Duration.ofNanos(200_000);
    private @Nullable Executor callbackExecutor;

    private Builder() {}

    /** Adds a node to ask for the topology, as {@code host:port} or {@code [ipv6]:port}. */
    public Builder addSeed(String address) {
      String trimmed = address.strip();
      int colonIndex = trimmed.lastIndexOf(':');
      String portText = trimmed.substring(colonIndex + 1);
      int port = colonIndex > 0 && portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
      checkArgument(
          port >= 1 && port <= 65_535,
          "seed must be host:port with a port from 1 to 65535",
          address);
      seeds.add(InetSocketAddress.createUnresolved(trimmed.substring(0, colonIndex), port));
      return this;
    }

    /** Sets the region that the client runs in. Default: the region of the seed that answers. */
    public Builder setRegion(String region) {
      checkArgument(!region.isBlank(), "region must not be blank", region);
      this.region = region.strip();
      return this;
    }

    /**
     * Sets the named user that each connection logs in as. Default: the environment variable {@code
     * CURRANT_USER}, else the default user.
     */
    public Builder setUser(String userName) {
      checkArgument(!userName.isBlank(), "userName must not be blank", userName);
      this.userName = userName;
      return this;
    }

    /**
     * Sets the password that each connection sends with {@code AUTH}. Default: the environment
     * variable {@code CURRANT_PASSWORD}, if it is set.
     */
    public Builder setPassword(String password) {
      this.passwordSupplier = createConstantSupplier(password);
      return this;
    }

    /**
     * Sets the password to the UTF-8 text of {@code file}, without surrounding white space. The
     * client follows changes of a regular file, as with {@link #setPasswordSupplier}.
     */
    public Builder setPasswordFile(Path file) throws IOException {
      String firstPassword = readPassword(file);
      if (!Files.isRegularFile(file)) {
        return setPassword(firstPassword);
      }
      return setPasswordSupplier(
          () -> {
            try {
              return readPassword(file);
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
          });
    }

    /**
     * Takes the password from {@code passwordSupplier}, which {@link #build} calls, and then a
     * thread of the client every second. It must not block. When its result changes, open
     * connections log in again, and no request fails. If it throws, the client keeps the last
     * password.
     */
    public Builder setPasswordSupplier(Supplier<String> passwordSupplier) {
      this.passwordSupplier = passwordSupplier;
      return this;
    }

    /** Connects with TLS, and trusts only the PEM certificates in {@code file}. Default: no TLS. */
    public Builder setCaFile(Path file) throws IOException {
      return setTlsTrust(TlsTrust.readCaFile(file));
    }

    /** Connects with TLS. Default: no TLS. */
    public Builder setTlsTrust(TlsTrust tlsTrust) {
      this.tlsTrust = tlsTrust;
      return this;
    }

    /**
     * Sets whether the password may be sent without TLS to an address other than loopback. Default:
     * false, because anyone on the network path could read it. Set it for a cluster that has no
     * client TLS, on a trusted network (journal/client-security.md).
     */
    public Builder setAllowsPlaintextPassword(boolean allowsPlaintextPassword) {
      this.allowsPlaintextPassword = allowsPlaintextPassword;
      return this;
    }

    /**
     * Sets the heap size of the near cache, which answers repeated reads of all sessions without a
     * packet, and under the assumptions of docs/near-cache.md never with a stale value. Default: 0,
     * which is none, because it takes the application's memory and makes the cluster's writes about
     * 15 ms slower. Turn it on from a few thousand reads per second (journal/near-cache.md).
     */
    public Builder setNearCacheBytes(long nearCacheBytes) {
      checkArgument(nearCacheBytes >= 0, "nearCacheBytes must not be negative", nearCacheBytes);
      this.nearCacheBytes = nearCacheBytes;
      return this;
    }

    /** Sets the number of I/O threads, among which the shards are divided. Default: 1. */
    public Builder setIoThreadCount(int ioThreadCount) {
      checkArgument(
          ioThreadCount >= 1 && ioThreadCount <= 64,
          "ioThreadCount must be from 1 to 64",
          ioThreadCount);
      this.ioThreadCount = ioThreadCount;
      return this;
    }

    /**
     * Sets the number of outstanding requests per I/O thread past which calls fail with {@code
     * BUSY}. A batch is one request per shard. Default: 65,536.
     */
    public Builder setMaxInFlightRequests(int maxInFlightRequests) {
      checkArgument(
          maxInFlightRequests >= 1 && maxInFlightRequests <= 1 << 20,
          "maxInFlightRequests must be from 1 to 1048576",
          maxInFlightRequests);
      this.maxInFlightRequests = maxInFlightRequests;
      return this;
    }

    /** Sets the share of reads that may be hedged. Failover is not counted. Default: 0.02. */
    public Builder setHedgeBudgetRatio(double hedgeBudgetRatio) {
      checkArgument(
          hedgeBudgetRatio >= 0 && hedgeBudgetRatio <= 1,
          "hedgeBudgetRatio must be from 0 to 1",
          hedgeBudgetRatio);
      this.hedgeBudgetRatio = hedgeBudgetRatio;
      return this;
    }

    /**
     * Sets whether a busy shard's reads go twice to another region during a failover, on separate
     * connections, so that packet loss rarely delays both. Default: true.
     */
    public Builder setDuplicatesFailoverReads(boolean duplicatesFailoverReads) {
      this.duplicatesFailoverReads = duplicatesFailoverReads;
      return this;
    }

    /** Sets the time limit for {@code connect} and for each later connection. Default: 5 s. */
    public Builder setConnectTimeout(Duration connectTimeout) {
      checkArgument(
          connectTimeout.compareTo(Duration.ofMillis(1)) >= 0
              && connectTimeout.compareTo(Duration.ofHours(1)) <= 0,
          "connectTimeout must be from 1 ms to 1 hour",
          connectTimeout);
      this.connectTimeout = connectTimeout;
      return this;
    }

    /**
     * Sets the interval at which a busy I/O thread sends requests and reads replies. It applies
     * while at least one request arrives per interval, and adds up to two intervals to a call. A
     * slow or congested network then adds up to 34 ms; see the package description. Zero handles
     * each at once, which costs the client and the nodes more CPU time. Default: 0.2 ms.
     */
    public Builder setCoalescingInterval(Duration coalescingInterval) {
      checkArgument(
          !coalescingInterval.isNegative()
              && coalescingInterval.compareTo(Duration.ofMillis(1)) <= 0,
          "coalescingInterval must be from 0 to 1 ms",
          coalescingInterval);
      this.coalescingInterval = coalescingInterval;
      return this;
    }

    /**
     * Completes futures on {@code callbackExecutor} instead of an I/O thread, so that a slow
     * dependent action delays no other call. Off by default because it adds a thread handoff to
     * every call and needs threads that the application manages (journal/client-io.md). Set it when
     * dependent actions can block.
     */
    public Builder setCallbackExecutor(Executor callbackExecutor) {
      this.callbackExecutor = callbackExecutor;
      return this;
    }

    public ClientConfig build() {
      checkArgument(!seeds.isEmpty(), "at least one seed is required", seeds);
      return new ClientConfig(this);
    }

    private @Nullable Login createLogin() {
      String name =
          userName == null || userName.isBlank() || userName.equals("default")
              ? null
              : userName.strip();
      if (passwordSupplier == null) {
        checkArgument(name == null, "a password is required for the user", String.valueOf(name));
        return null;
      }
      return new Login(name, passwordSupplier);
    }

    private static @Nullable Supplier<String> createConstantSupplier(@Nullable String password) {
      return password == null || password.isBlank() ? null : () -> password;
    }

    private static String readPassword(Path file) throws IOException {
      String text = Files.readString(file).replaceFirst("^\uFEFF", "").strip();
      checkArgument(text.lines().count() == 1, "the password file must contain one line", file);
      return text;
    }

    private static void checkArgument(boolean condition, String requirement, Object value) {
      if (!condition) {
        throw new IllegalArgumentException(requirement + ": '" + value + "'");
      }
    }
  }
}
