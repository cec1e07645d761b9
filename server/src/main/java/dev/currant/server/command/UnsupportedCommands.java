package dev.currant.server.command;

import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Explains why Currant has no equivalent of a Redis command or option. */
final class UnsupportedCommands {
  private static final String READ_MODIFY_WRITE =
      "it needs an atomic read-modify-write, which last-writer-wins replication cannot provide";
  private static final String NO_EXPIRY = "keys do not expire";

  private UnsupportedCommands() {}

  static CommandException createCommandError(Arguments arguments) {
    String reason = findCommandReason(arguments.getText(0).toUpperCase(Locale.ROOT));
    return new CommandException(
        reason == null
            ? "unknown command " + arguments.quoteText(0)
            : arguments.quoteText(0) + " is not supported: " + reason);
  }

  /** Explains the option of {@code SET} at {@code index}. */
  static CommandException createSetOptionError(Arguments arguments, int index) {
    String reason =
        switch (arguments.getText(index).toUpperCase(Locale.ROOT)) {
          case "NX", "XX", "GET", "IFEQ" -> READ_MODIFY_WRITE;
          case "EX", "PX", "EXAT", "PXAT", "KEEPTTL" -> NO_EXPIRY;
          default -> "SET takes no options; CSET does";
        };
    return new CommandException(
        "SET option " + arguments.quoteText(index) + " is not supported: " + reason);
  }

  static CommandException createSubcommandError(Arguments arguments, String supportedNames) {
    return new CommandException(
        "unknown subcommand or wrong number of arguments for %s; %s supports %s"
            .formatted(arguments.quoteText(1), arguments.quoteText(0), supportedNames));
  }

  private static @Nullable String findCommandReason(String name) {
    return switch (name) {
      case "INCR", "INCRBY", "INCRBYFLOAT", "DECR", "DECRBY", "APPEND", "SETRANGE", "SETBIT" ->
          READ_MODIFY_WRITE;
      case "SETNX", "MSETNX", "GETSET", "GETDEL", "RENAME", "RENAMENX", "COPY" -> READ_MODIFY_WRITE;
      case "MULTI", "EXEC", "WATCH", "UNWATCH", "EVAL", "EVALSHA", "SCRIPT", "FCALL" ->
          "last-writer-wins replication cannot make several operations atomic";
      case "SETEX", "PSETEX", "GETEX", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT" -> NO_EXPIRY;
      case "TTL", "PTTL", "PERSIST" -> NO_EXPIRY;
      case "HSET", "HMSET", "HGET", "HGETALL", "HDEL", "LPUSH", "RPUSH", "LPOP", "RPOP", "LRANGE" ->
          "values are strings only";
      case "SADD", "SREM", "SPOP", "SMEMBERS", "ZADD", "ZRANGE", "ZPOPMIN", "XADD" ->
          "values are strings only";
      case "KEYS", "RANDOMKEY", "FLUSHALL", "FLUSHDB" ->
          "it would touch every shard at once; use SCAN";
      case "SUBSCRIBE", "PSUBSCRIBE", "PUBLISH", "MONITOR" -> "the server never pushes messages";
      case "WAIT", "WAITAOF", "SAVE", "BGSAVE" ->
          "a write is on write_quorum disks when it is acknowledged";
      default -> null;
    };
  }
}
