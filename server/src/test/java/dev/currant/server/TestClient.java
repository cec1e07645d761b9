package dev.currant.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A blocking RESP client that shares no code with the server. Strings are ISO-8859-1, an error is a
 * string that starts with "-", and a map is a list of alternating keys and values.
 */
public final class TestClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final InputStream input;

  public TestClient(int port) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  public TestClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  public static String encodeCommand(String... arguments) {
    StringBuilder text = new StringBuilder("*" + arguments.length + "\r\n");
    for (String argument : arguments) {
      text.append('$').append(argument.length()).append("\r\n").append(argument).append("\r\n");
    }
    return text.toString();
  }

  public void sendText(CharSequence text) throws IOException {
    socket.getOutputStream().write(text.toString().getBytes(ISO_8859_1));
  }

  public void sendCommand(String... arguments) throws IOException {
    sendText(encodeCommand(arguments));
  }

  public Object runCommand(String... arguments) throws IOException {
    sendCommand(arguments);
    return readReply();
  }

  public String getText(String... arguments) throws IOException {
    return (String) runCommand(arguments);
  }

  public List<Object> getList(String... arguments) throws IOException {
    return castList(runCommand(arguments));
  }

  public Map<String, String> getInfo() throws IOException {
    Map<String, String> fields = new HashMap<>();
    getText("INFO")
        .lines()
        .map(line -> line.split(":", 2))
        .filter(parts -> parts.length == 2)
        .forEach(parts -> fields.put(parts[0], parts[1]));
    return fields;
  }

  public static List<Object> castList(Object reply) {
    if (!(reply instanceof List<?> list)) {
      throw new AssertionError("expected an array, but the reply is " + reply);
    }
    return new ArrayList<>(list);
  }

  public List<Object> readReplies(int replyCount) throws IOException {
    List<Object> replies = new ArrayList<>();
    for (int index = 0; index < replyCount; index++) {
      replies.add(readReply());
    }
    return replies;
  }

  public Object readReply() throws IOException {
    String line = readLine();
    String rest = line.substring(1);
    return switch (line.charAt(0)) {
      case '+' -> rest;
      case '-' -> line;
      case ':' -> Long.valueOf(rest);
      case '_' -> null;
      case '$', '=' -> rest.equals("-1") ? null : readBulk(Integer.parseInt(rest));
      case '*', '~' -> readReplies(Integer.parseInt(rest));
      case '%' -> readReplies(2 * Integer.parseInt(rest));
      default -> throw new IOException("unexpected line " + line);
    };
  }

  public String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }

  public void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  public String readBulk(int length) throws IOException {
    String text = new String(input.readNBytes(length), ISO_8859_1);
    if (!readLine().isEmpty()) {
      throw new IOException("bulk string is longer than " + length);
    }
    return text;
  }
}
