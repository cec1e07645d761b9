package dev.currant.client.internal.config;

/**
 * Creates the implementation of the public API. That is compiled against the API's types, so the
 * API loads it by name.
 */
public interface ClientFactory {
  /** Returns a connected {@code CurrantClient}. */
  AutoCloseable connectClient(ClientSettings settings);

  /**
   * Needs no resource file. The name is a literal, so that tools which repackage jars can find it.
   */
  static ClientFactory loadFactory() {
    try {
      return Class.forName("dev.currant.client.internal.SystemClientFactory")
          .asSubclass(ClientFactory.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("the class path has an incomplete currant-client jar", exception);
    }
  }
}
