package dev.currant.client.internal.config;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The user and the current password with which connections authenticate. Thread-safe. */
public final class Login {
  private static final System.Logger LOGGER = System.getLogger(Login.class.getName());

  private final @Nullable String userName;
  private final Supplier<String> passwordSupplier;
  private volatile String password;
  private volatile boolean hasReportedFailure;

  /** A null {@code userName} is the default user. */
  public Login(@Nullable String userName, Supplier<String> passwordSupplier) {
    this.userName = userName;
    this.passwordSupplier = passwordSupplier;
    this.password = fetchPassword();
  }

  public String getPassword() {
    return password;
  }

  /** Returns the words of {@code AUTH} for a result of {@link #getPassword}. */
  public List<String> formatCommand(String password) {
    return userName == null ? List.of("AUTH", password) : List.of("AUTH", userName, password);
  }

  /** Keeps the last password if the supplier fails. */
  void reloadPassword() {
    try {
      password = fetchPassword();
      hasReportedFailure = false;
    } catch (RuntimeException exception) {
      if (!hasReportedFailure) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "cannot reload the password; keeping the last one",
            exception);
      }
      hasReportedFailure = true;
    }
  }

  private String fetchPassword() {
    String fetched = passwordSupplier.get();
    if (fetched == null || fetched.isBlank()) {
      throw new IllegalArgumentException("the password supplier returned no password");
    }
    return fetched;
  }
}
