package dev.currant.client.internal.config;

/**
 * Creates the implementation of the public API. That depends on the API's types, so the API finds
 * it with {@link java.util.ServiceLoader} instead of naming it.
 */
public interface ClientFactory {
  /** Returns a connected {@code CurrantClient}. */
  AutoCloseable connectClient(ClientSettings settings);
}
