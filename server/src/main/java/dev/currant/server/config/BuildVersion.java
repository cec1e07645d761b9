package dev.currant.server.config;

import java.util.Objects;

/** Identifies the running code. */
public final class BuildVersion {
  private BuildVersion() {}

  /** Returns the release and, under the launcher, {@code +COMMIT.SOURCE_CHECKSUM}. */
  public static String getVersion() {
    String release = BuildVersion.class.getPackage().getImplementationVersion();
    String buildId = System.getenv("CURRANT_BUILD_ID");
    return Objects.requireNonNullElse(release, "unpackaged")
        + (buildId == null ? "" : "+" + buildId);
  }
}
