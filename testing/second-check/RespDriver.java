import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Sends one request at a time to a random node of a region, and never resends one. */
final class RespDriver implements Driver {
  enum Style {
    /** Redis's commands. The connection is the session. */
    PLAIN,
    /** Currant's commands without a token. The connection is the session. */
    UNTAGGED,
    /** Currant's commands with TAG and SESSION. The chain of tokens is the session. */
    TOKEN
  }

  private final Environment environment;
  private final String region;
  private final String user;
  private final Style style;
  private RespConnection connection;
  private String nodeId = "-";
  private String sessionId;

  /** Null until the first reply. */
  String token;

  RespDriver(Environment environment, String region, String user, Style style, String sessionId) {
    this.environment = environment;
    this.region = region;
    this.user = user;
    this.style = style;
    this.sessionId = sessionId;
  }

  @Override
  public String getName() {
    return style.name().toLowerCase() + "/" + region + "/" + user + "/" + nodeId;
  }

  @Override
  public String getSessionId() {
    return sessionId;
  }

  @Override
  public List<String> listReadModes() {
    return switch (style) {
      case PLAIN -> List.of("plain");
      case UNTAGGED -> List.of("0.999", "0.9", "tokenless", "fallback", "0");
      case TOKEN -> List.of("0.999", "0.9", "1", "fallback", "0");
    };
  }

  @Override
  public List<Result> readKeys(List<String> keys, String mode) {
    boolean isPlain = mode.equals("plain");
    boolean isSingle = keys.size() == 1;
    List<Object> words = new ArrayList<>();
    if (isPlain) {
      words.add(!isSingle ? "MGET" : keys.getFirst().startsWith("hash:") ? "HGETALL" : "GET");
    } else {
      words.addAll(isSingle ? List.of("CGET") : List.of("CMGET", keys.size()));
    }
    words.addAll(keys);
    words.addAll(isPlain ? List.of() : RespConnection.listReadOptions(mode));
    Object reply = executeCommand(words.toArray());
    if (isSingle || reply instanceof RespConnection.ErrorReply) {
      return Collections.nCopies(keys.size(), RespConnection.convertRead(reply, isPlain));
    }
    List<?> items = isPlain ? (List<?>) reply : (List<?>) ((List<?>) reply).getFirst();
    return items.stream().map(item -> RespConnection.convertRead(item, isPlain)).toList();
  }

  @Override
  public Result writeValue(String key, String value, long ttlMillis) {
    // The checks of "reg:" keys need the version of each acknowledged write.
    String name = style == Style.PLAIN && !key.startsWith("reg:") ? "SET" : "CSET";
    return convertWrite(
        ttlMillis == 0
            ? executeCommand(name, key, value)
            : executeCommand(name, key, value, "PX", ttlMillis));
  }

  @Override
  public Result deleteKey(String key) {
    return convertWrite(executeCommand("CDEL", key));
  }

  @Override
  public Result writeFields(String key, String value) {
    return sendUpdate("HSET", key, "a", value, "b", value);
  }

  @Override
  public Result swapValue(String key, String value) {
    return sendUpdate("GETSET", key, value);
  }

  @Override
  public Result compareAndSet(String key, String expectedValue, String value) {
    Result result =
        expectedValue.equals(Result.NIL)
            ? sendUpdate("SET", key, value, "NX")
            : sendUpdate("SET", key, value, "IFEQ", expectedValue);
    if (result.value().equals(Result.NIL)) {
      return Result.createFailure("REJECTED");
    }
    return result.isSuccess() ? Result.createSuccess(expectedValue, -1) : result;
  }

  @Override
  public Result incrementCounter(String key, String field, long maximum) {
    if (maximum != Long.MAX_VALUE) {
      return convertUpdate(executeCommand("CINCRBY", key, 1, "MAX", maximum));
    }
    return field == null ? sendUpdate("INCR", key) : sendUpdate("HINCRBY", key, field, 1);
  }

  @Override
  public Result writeSequence(String key, long sequence) {
    return convertWrite(executeCommand("CSET", key, sequence, "SEQUENCE", sequence));
  }

  @Override
  public Result setExpiry(String key, long ttlMillis) {
    Result result =
        ttlMillis == 0 ? sendUpdate("PERSIST", key) : sendUpdate("PEXPIRE", key, ttlMillis);
    return result.value().equals("0") ? Result.createFailure("REJECTED") : result;
  }

  boolean isPlain() {
    return style == Style.PLAIN;
  }

  /** Sends DEL, and returns REJECTED if its count is 0. */
  Result deleteExistingKey(String key) {
    Result result = convertUpdate(executeCommand("DEL", key));
    return result.value().equals("0") ? Result.createFailure("REJECTED") : result;
  }

  private Result sendUpdate(Object... words) {
    List<Object> command = new ArrayList<>(List.of(words));
    if (style != Style.PLAIN) {
      command.addAll(0, List.of("CUPDATE", words.length));
    }
    return convertUpdate(executeCommand(command.toArray()));
  }

  private static Result convertUpdate(Object reply) {
    if (reply instanceof RespConnection.ErrorReply error) {
      return error.convertToResult();
    }
    return Result.createSuccess(reply instanceof List<?> parts ? parts.getFirst() : reply, -1);
  }

  static Result convertWrite(Object reply) {
    if (reply instanceof RespConnection.ErrorReply error) {
      return error.convertToResult();
    }
    return Result.createSuccess(
        "-", reply instanceof List<?> parts ? RespConnection.parseVersion(parts.getFirst()) : -1);
  }

  private Object executeCommand(Object... words) {
    List<Object> command = new ArrayList<>(List.of(words));
    if (style == Style.TOKEN) {
      command.addAll(0, List.of("TAG", 1));
      command.addAll(token == null ? List.of() : List.of("SESSION", token));
    }
    if (connection == null && !openConnection()) {
      return new RespConnection.ErrorReply("UNSENT");
    }
    try {
      connection.sendCommand(command);
      Object reply = connection.readReply();
      if (style == Style.TOKEN && reply instanceof List<?> tagged) {
        reply = tagged.get(1);
        token = reply instanceof List<?> parts ? (String) parts.getLast() : token;
      }
      if (Environment.drawInteger(1500) == 0) {
        closeConnection();
      }
      return reply;
    } catch (IOException exception) {
      closeConnection();
      return new RespConnection.ErrorReply("LOST");
    }
  }

  private boolean openConnection() {
    Environment.Node node =
        Environment.drawElement(
            environment.listNodes().stream().filter(each -> each.region().equals(region)).toList());
    nodeId = node.id();
    sessionId = style == Style.TOKEN ? sessionId : environment.createId();
    try {
      connection = new RespConnection(node.port(), user, environment.readPassword(user));
      return true;
    } catch (IOException exception) {
      Environment.sleepMillis(20);
      return false;
    }
  }

  private void closeConnection() {
    connection.close();
    connection = null;
  }
}
