package dev.currant.client.internal.platform;

import java.io.IOException;
import java.nio.channels.ByteChannel;

/** A non-blocking TCP connection without Nagle's algorithm. Owned by its {@link IoThread}. */
public interface TcpSocket extends ByteChannel {
  /**
   * Is called in every iteration in which the socket is ready, or its connection attempt has ended.
   */
  interface Handler {
    void handleReadiness(boolean readable, boolean writable);
  }

  /** Returns whether the socket is connected, or throws if the attempt has failed. */
  boolean finishConnect() throws IOException;

  /**
   * Makes a connected socket ready when it has input, and if {@code hasOutput}, when it is
   * writable.
   */
  void updateInterest(boolean hasOutput);
}
