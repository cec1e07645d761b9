package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's current credentials, which follow their files. Thread-safe. See journal/rotation.md. */
public final class CredentialStore {
  public static final long POLL_INTERVAL_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(CredentialStore.class);

  private final List<Consumer<Credentials>> listeners = new CopyOnWriteArrayList<>();
  private volatile Credentials credentials;

  /** Those of {@link #credentials}, once all listeners have them. */
  private volatile List<String> appliedFingerprints;

  private volatile String reloadError = "";

  /** The fingerprints at the last poll, and at the last failed reload. Guarded by this. */
  private List<String> polledFingerprints = List.of();

  private List<String> refusedFingerprints = List.of();

  public CredentialStore(Credentials credentials) {
    this.credentials = credentials;
    this.appliedFingerprints = credentials.fingerprints();
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public List<String> getAppliedFingerprints() {
    return appliedFingerprints;
  }

  /** Says why the files are not in use, or returns the empty text. */
  public String getReloadError() {
    return reloadError;
  }

  /** {@code listener} gets each later change, after {@link #getCredentials} has it. */
  public void addListener(Consumer<Credentials> listener) {
    listeners.add(listener);
  }

  /**
   * Adopts the files if they have changed, are valid, and are the same as at the previous call. The
   * last condition skips a file that is being copied.
   */
  public synchronized void pollFiles(NodeConfig config) {
    List<String> previousFingerprints = polledFingerprints;
    polledFingerprints = Fingerprints.fingerprintSettings(config.getSettings());
    if (polledFingerprints.equals(credentials.fingerprints())) {
      clearError();
    } else if (polledFingerprints.equals(previousFingerprints)
        && !polledFingerprints.equals(refusedFingerprints)) {
      reloadFiles(config);
    }
  }

  private void reloadFiles(NodeConfig config) {
    Credentials reloaded;
    try {
      reloaded = Credentials.readFiles(config);
    } catch (IOException | RuntimeException exception) {
      refusedFingerprints = polledFingerprints;
      reloadError =
          exception instanceof ConfigException
              ? String.valueOf(exception.getMessage())
              : exception.toString();
      LOG.error("keeping the previous passwords, users and certificates: {}", reloadError);
      return;
    }
    if (reloaded.fingerprints().equals(polledFingerprints)
        && Fingerprints.fingerprintSettings(config.getSettings()).equals(polledFingerprints)) {
      credentials = reloaded;
      listeners.forEach(listener -> listener.accept(reloaded));
      appliedFingerprints = reloaded.fingerprints();
      clearError();
      LOG.info("reloaded the secrets, users and certificates");
    }
  }

  private void clearError() {
    refusedFingerprints = List.of();
    reloadError = "";
  }
}
