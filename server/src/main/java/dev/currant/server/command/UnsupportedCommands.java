package dev.currant.server.command;

import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Explains why Currant has no equivalent of a Redis command or option. */
final class UnsupportedCommands {
  private static final String SUPPORTED_TYPES = "values are strings and hashes only";

  private UnsupportedCommands() {}

  static CommandException createCommandError(Arguments arguments) {
    String reason = findCommandReason(arguments.getText(0).toUpperCase(Locale.ROOT));
    return new CommandException(
        reason == null
            ? "unknown command " + arguments.quoteText(0)
            : arguments.quoteText(0) + " is not supported: " + reason);
  }

  static CommandException createSubcommandError(Arguments arguments, String supportedNames) {
    return new CommandException(
        "unknown subcommand or wrong number of arguments for %s; %s supports %s"
            .formatted(arguments.quoteText(1), arguments.quoteText(0), supportedNames));
  }

  private static @Nullable String findCommandReason(String name) {
    return switch (name) {
      case "INCRBYFLOAT", "HINCRBYFLOAT" -> "counters are 64-bit integers";
      case "APPEND", "SETRANGE", "SETBIT" -> "a string is replaced as a whole; use SET with IFEQ";
      case "MSETNX", "RENAME", "RENAMENX", "COPY" -> "an atomic update covers one key";
      case "MULTI", "EXEC", "WATCH", "UNWATCH", "EVAL", "EVALSHA", "SCRIPT", "FCALL" ->
          "only one command on one key can be atomic";
      case "HEXPIRE", "HPEXPIRE", "HSETEX", "HGETEX", "HTTL" -> "only a whole key can expire";
      case "HSCAN" -> "a hash is one row; use HGETALL";
      case "LPUSH", "RPUSH", "LPOP", "RPOP", "LRANGE", "SADD", "SREM", "SPOP", "SMEMBERS" ->
          SUPPORTED_TYPES;
      case "ZADD", "ZRANGE", "ZPOPMIN", "XADD" -> SUPPORTED_TYPES;
      case "RANDOMKEY", "FLUSHALL", "FLUSHDB" -> "it would touch every shard at once; use SCAN";
      case "SUBSCRIBE", "PSUBSCRIBE", "PUBLISH", "MONITOR" -> "the server never pushes messages";
      case "WAIT", "WAITAOF", "SAVE", "BGSAVE" ->
          "a write is on write_quorum disks when it is acknowledged";
      default -> null;
    };
  }
}
