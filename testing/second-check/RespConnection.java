import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** An authenticated RESP2 connection that uses no code of the product. */
final class RespConnection implements AutoCloseable {
  record ErrorReply(String text) {
    Result convertToResult() {
      return Result.createFailure(text.split(" ")[0]);
    }
  }

  /** Longer than every pause, so that the replies of a resumed node are recorded. */
  private static final int READ_TIMEOUT_MILLIS = 12_000;

  private final Socket socket = new Socket();
  private final InputStream input;

  RespConnection(int port, String user, String password) throws IOException {
    try {
      socket.connect(new InetSocketAddress("127.0.0.1", port), 1000);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(1000);
      input = new BufferedInputStream(socket.getInputStream());
      sendCommand(List.of("AUTH", user, password));
      if (readReply() instanceof ErrorReply error) {
        throw new IOException("AUTH returned " + error.text());
      }
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  void sendCommand(List<?> words) throws IOException {
    StringBuilder text = new StringBuilder("*" + words.size() + "\r\n");
    for (Object word : words) {
      text.append('$').append(word.toString().length()).append("\r\n").append(word).append("\r\n");
    }
    socket.getOutputStream().write(text.toString().getBytes(UTF_8));
  }

  Object readReply() throws IOException {
    String line = readLine();
    String body = line.substring(1);
    if (line.equals("$-1") || line.equals("*-1")) {
      return null;
    }
    return switch (line.charAt(0)) {
      case '-' -> new ErrorReply(body);
      case '$' -> readLine(); // No value of the workload contains a line break.
      case '*' -> {
        List<Object> elements = new ArrayList<>();
        for (int count = Integer.parseInt(body); count > 0; count--) {
          elements.add(readReply());
        }
        yield elements;
      }
      default -> body;
    };
  }

  /** Converts the reply of GET, HGETALL or CGET, or an item of MGET or CMGET. */
  static Result convertRead(Object reply, boolean isPlain) {
    if (reply instanceof ErrorReply error) {
      return error.convertToResult();
    }
    if (isPlain) {
      return Result.createSuccess(formatValue(reply), -1);
    }
    List<?> item = (List<?>) reply;
    return new Result(
        "OK",
        formatValue(item.get(0)),
        parseVersion(item.get(1)),
        Double.parseDouble((String) item.get(2)),
        (String) item.get(3));
  }

  static long parseVersion(Object text) {
    return Long.parseLong((String) text, 16);
  }

  static List<Object> listReadOptions(String mode) {
    return switch (mode) {
      case "quorum" -> List.of("QUORUM");
      case "fallback" -> List.of("FALLBACK", 5);
      case "tokenless" -> List.of("CONFIDENCE", 1);
      default -> List.of("CONFIDENCE", mode);
    };
  }

  private static String formatValue(Object value) {
    if (value instanceof List<?> fields && !fields.isEmpty()) {
      return String.join(
          ",",
          IntStream.range(0, fields.size() / 2)
              .mapToObj(index -> (String) fields.get(2 * index + 1))
              .toList());
    }
    return value instanceof String text ? text : Result.NIL;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the node closed the connection");
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
