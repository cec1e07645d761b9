package dev.currant.server.security;

import dev.currant.server.config.ConfigException;
import dev.currant.server.config.ConfigText;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;

/** The changes of files by which one secret is replaced. Repeating a step changes nothing. */
public sealed interface Rotation {
  /**
   * Throws {@link ConfigException} unless {@code file} is a password, the secret or the CA's key.
   */
  static Rotation openRotation(Path file) {
    String name = String.valueOf(file.getFileName());
    if (name.equals(SecretFiles.CA_KEY_FILE_NAME) || name.equals(SecretFiles.CA_FILE_NAME)) {
      return new AuthorityRotation(
          file.resolveSibling(SecretFiles.CA_KEY_FILE_NAME),
          file.resolveSibling(SecretFiles.CA_FILE_NAME));
    }
    var _ = SecretFiles.readPassword(file);
    return new ValueRotation(file);
  }

  /** Returns the files that nodes must have loaded before the next step. */
  List<Path> listFiles();

  /** Creates the new secret, which nodes or clients then accept. Returns the changed files. */
  List<Path> addSecret() throws IOException;

  /** Puts the new secret in use. Returns the changed files. */
  List<Path> switchSecret() throws IOException;

  /** Ends the acceptance of the old secret. Returns the changed files. */
  List<Path> retireSecret() throws IOException;

  /** Returns the fingerprints of the logins that {@link #retireSecret} would disconnect. */
  List<String> listRetiringFingerprints();

  private static ConfigException createOrderError(Path file, String missingStep) {
    return new ConfigException("%s needs the step '%s' first".formatted(file, missingStep));
  }

  /** A password or the cluster secret. The last line of the rotation file is the new value. */
  record ValueRotation(Path file) implements Rotation {
    @Override
    public List<Path> listFiles() {
      return List.of(file);
    }

    @Override
    public List<Path> addSecret() throws IOException {
      if (RotationFile.readValues(file).isEmpty()) {
        SecretFiles.replaceFile(
            RotationFile.getPath(file),
            SecretFiles.readPassword(file) + "\n" + SecretFiles.createRandomText(),
            file);
      }
      return List.of(RotationFile.getPath(file));
    }

    @Override
    public List<Path> switchSecret() throws IOException {
      List<String> values = RotationFile.readValues(file);
      if (values.isEmpty()) {
        throw createOrderError(file, "add");
      }
      SecretFiles.replaceFile(file, values.getLast() + "\n", file);
      return List.of(file);
    }

    @Override
    public List<Path> retireSecret() throws IOException {
      var _ = listRetiringFingerprints();
      SecretFiles.replaceFile(RotationFile.getPath(file), "", file);
      return List.of(RotationFile.getPath(file));
    }

    @Override
    public List<String> listRetiringFingerprints() {
      List<String> values = RotationFile.readValues(file);
      String currentValue = SecretFiles.readPassword(file);
      if (!values.isEmpty() && !values.getLast().equals(currentValue)) {
        throw createOrderError(file, "switch");
      }
      return values.stream()
          .filter(value -> !value.equals(currentValue))
          .map(Fingerprints::fingerprintValue)
          .toList();
    }
  }

  /** The certificate authority. The rotation file of its key holds the new key. */
  record AuthorityRotation(Path keyFile, Path bundleFile) implements Rotation {
    @Override
    public List<Path> listFiles() {
      return List.of(keyFile, bundleFile);
    }

    @Override
    public List<Path> addSecret() throws IOException {
      if (RotationFile.readText(keyFile).isEmpty()) {
        var _ = readAuthority(keyFile);
        TlsIdentity authority = CertificateAuthority.createAuthority();
        // The key comes last, so an interruption leaves at most an unused certificate.
        SecretFiles.replaceFile(
            bundleFile,
            ConfigText.readText(bundleFile).strip() + "\n" + authority.encodeChain(),
            bundleFile);
        SecretFiles.replaceFile(RotationFile.getPath(keyFile), authority.encodeKey(), keyFile);
      }
      return List.of(bundleFile, RotationFile.getPath(keyFile));
    }

    @Override
    public List<Path> switchSecret() throws IOException {
      if (RotationFile.readText(keyFile).isEmpty()) {
        throw createOrderError(keyFile, "add");
      }
      var _ = readAuthority(RotationFile.getPath(keyFile));
      SecretFiles.replaceFile(keyFile, RotationFile.readText(keyFile) + "\n", keyFile);
      return List.of(keyFile);
    }

    @Override
    public List<Path> retireSecret() throws IOException {
      String newKey = RotationFile.readText(keyFile);
      if (!newKey.isEmpty()) {
        if (!newKey.equals(ConfigText.readText(keyFile).strip())) {
          throw createOrderError(keyFile, "switch");
        }
        SecretFiles.replaceFile(bundleFile, readAuthority(keyFile).encodeChain(), bundleFile);
      }
      SecretFiles.replaceFile(RotationFile.getPath(keyFile), "", keyFile);
      return List.of(bundleFile, RotationFile.getPath(keyFile));
    }

    @Override
    public List<String> listRetiringFingerprints() {
      return List.of();
    }

    private TlsIdentity readAuthority(Path authorityKeyFile) throws IOException {
      try {
        return TlsIdentity.readAuthority(bundleFile, authorityKeyFile);
      } catch (GeneralSecurityException exception) {
        throw new ConfigException(
            "cannot use %s with %s: %s".formatted(bundleFile, authorityKeyFile, exception),
            exception);
      }
    }
  }
}
