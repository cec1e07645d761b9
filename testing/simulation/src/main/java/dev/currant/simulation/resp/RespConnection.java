package dev.currant.simulation.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.simulation.check.Violation;
import dev.currant.simulation.tcp.TcpSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A client's connection. It matches replies to commands, and never repeats a command. */
public final class RespConnection {
  private final TcpSocket socket;
  private final StringBuilder unflushedText = new StringBuilder();
  private final ArrayDeque<ByteBuffer> unsentData = new ArrayDeque<>();
  private final ArrayDeque<Consumer<RespValue>> untaggedCallbacks = new ArrayDeque<>();
  private final Map<String, Consumer<RespValue>> callbacksByTag = new LinkedHashMap<>();
  private ByteBuffer input = ByteBuffer.allocate(0);
  private long tagCount;
  private long flushedByteCount;
  private boolean halfClosing;
  private boolean closed;

  public RespConnection(TcpSocket socket) {
    this.socket = socket;
    socket.setListener(this::handleEvent);
  }

  long getHandshakeEndNanos() {
    return socket.getHandshakeEndNanos();
  }

  /** {@code callback} runs once, with {@link RespValue#CLOSED} if the connection ends first. */
  public void addCommand(List<String> arguments, boolean tagged, Consumer<RespValue> callback) {
    unflushedText.append('*').append(arguments.size() + (tagged ? 2 : 0)).append("\r\n");
    if (tagged) {
      String tag = "tag" + ++tagCount;
      appendBulk("TAG");
      appendBulk(tag);
      callbacksByTag.put(tag, callback);
    } else {
      untaggedCallbacks.add(callback);
    }
    arguments.forEach(this::appendBulk);
  }

  /** Sends the added commands with one write, as far as the window allows. */
  public void flushCommands() {
    flushedByteCount += unflushedText.length();
    unsentData.add(ByteBuffer.wrap(unflushedText.toString().getBytes(ISO_8859_1)));
    unflushedText.setLength(0);
    sendData();
  }

  /** Sends a FIN directly after the flushed commands, and keeps reading. */
  void halfClose() {
    halfClosing = true;
    sendData();
  }

  public void closeConnection() {
    closed = true;
    socket.close();
    List<Consumer<RespValue>> callbacks = new ArrayList<>(untaggedCallbacks);
    callbacks.addAll(callbacksByTag.values());
    untaggedCallbacks.clear();
    callbacksByTag.clear();
    callbacks.forEach(callback -> callback.accept(RespValue.CLOSED));
  }

  public boolean acceptsCommands() {
    return !closed && !halfClosing;
  }

  boolean hasUntaggedCommands() {
    return !untaggedCallbacks.isEmpty();
  }

  public boolean isIdle() {
    return untaggedCallbacks.isEmpty() && callbacksByTag.isEmpty();
  }

  /** Returns the offset, in the stream, of the end of the last added command. */
  long getOutputOffset() {
    return flushedByteCount + unflushedText.length();
  }

  int countUnflushedBytes() {
    return unflushedText.length();
  }

  TcpSocket getSocket() {
    return socket;
  }

  private void appendBulk(String text) {
    unflushedText.append('$').append(text.length()).append("\r\n").append(text).append("\r\n");
  }

  private void handleEvent() {
    try {
      while (!closed && socket.isReadable()) {
        input = ByteBuffer.allocate(input.remaining() + socket.countUnreadBytes()).put(input);
        int byteCount = socket.read(input);
        input.flip();
        deliverReplies();
        if (byteCount < 0) {
          closeConnection();
        }
      }
    } catch (IOException _) {
      closeConnection();
    }
    sendData();
  }

  private void sendData() {
    try {
      while (!unsentData.isEmpty() && (closed || socket.isWritable())) {
        socket.write(unsentData.getFirst());
        unsentData.removeIf(data -> !data.hasRemaining());
      }
      if (halfClosing && unsentData.isEmpty() && !closed) {
        socket.shutdownOutput();
      }
    } catch (IOException _) {
      unsentData.clear();
      closeConnection();
    }
  }

  private void deliverReplies() {
    while (!closed) {
      RespValue reply = RespValue.parseValue(input.mark());
      if (reply == null) {
        input.reset();
        return;
      }
      String tag = reply.elements().size() == 2 ? reply.getElement(0).text() : null;
      boolean tagged = tag != null && tag.startsWith("tag");
      Consumer<RespValue> callback = tagged ? callbacksByTag.remove(tag) : untaggedCallbacks.poll();
      if (callback == null
          && reply.isError()
          && reply.getText().startsWith("BUSY max_connections")) {
        closeConnection();
        return;
      } else if (callback == null) {
        throw new Violation("PROTOCOL", "no command awaits the reply " + reply);
      }
      callback.accept(tagged ? reply.getElement(1) : reply);
    }
  }
}
