package dev.currant.server.command;

import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.GlobPattern;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.Role;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code COMMAND} and its subcommands. */
record CommandCatalog(Arguments arguments, RespWriter writer) {
  void describeCommands() {
    List<CommandType> allTypes = List.of(CommandType.values());
    switch (arguments.getCount() == 1 ? "INFO" : arguments.getText(1).toUpperCase(Locale.ROOT)) {
      case "COUNT" -> writer.writeInteger(allTypes.size());
      case "DOCS" -> writer.writeMapHeader(0);
      case "LIST" -> {
        List<CommandType> types = allTypes.stream().filter(this::matchesFilter).toList();
        writer.writeArrayHeader(types.size());
        types.forEach(type -> writer.writeBulk(type.getWireName()));
      }
      case "INFO" -> {
        if (arguments.getCount() <= 2) {
          writer.writeArrayHeader(allTypes.size());
          allTypes.forEach(this::describeCommand);
          return;
        }
        writer.writeArrayHeader(arguments.getCount() - 2);
        for (int index = 2; index < arguments.getCount(); index++) {
          describeCommand(CommandType.NAMES.findConstant(arguments, index));
        }
      }
      default ->
          throw UnsupportedCommands.createSubcommandError(arguments, "COUNT, DOCS, INFO and LIST");
    }
  }

  private boolean matchesFilter(CommandType type) {
    if (arguments.getCount() == 2) {
      return true;
    }
    boolean hasFilter = arguments.getCount() == 5 && arguments.matchesName(2, "FILTERBY");
    return switch (hasFilter ? arguments.getText(3).toUpperCase(Locale.ROOT) : "") {
      case "MODULE" -> false;
      case "ACLCAT" ->
          listCategories(type).stream().anyMatch(name -> arguments.matchesName(4, name));
      case "PATTERN" -> {
        KeyLimits.getKeyLength(arguments, 4);
        yield GlobPattern.matchesPattern(
            arguments.getText(4).toUpperCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8),
            type.name().getBytes(StandardCharsets.UTF_8));
      }
      default ->
          throw new CommandException("COMMAND LIST takes FILTERBY MODULE|ACLCAT|PATTERN value");
    };
  }

  /** Returns Redis's ACL categories. */
  private static List<String> listCategories(CommandType type) {
    if (type.access == CommandType.Access.NONE) {
      return type.requiredRole.includesRole(Role.READ_WRITE)
          ? List.of("admin", "dangerous")
          : List.of("connection");
    }
    return List.of(
        type.access.name().toLowerCase(Locale.ROOT),
        switch (type) {
          case EXISTS, TYPE, DBSIZE, SCAN, CSCAN, DEL, UNLINK, CDEL -> "keyspace";
          case KEYS, TTL, PTTL, PERSIST, EXPIRE, PEXPIRE, EXPIREAT, PEXPIREAT -> "keyspace";
          case HGET, HMGET, HGETALL, HEXISTS, HLEN, HKEYS, HVALS -> "hash";
          case HSET, HMSET, HSETNX, HDEL, HINCRBY -> "hash";
          default -> "string";
        });
  }

  private void describeCommand(@Nullable CommandType type) {
    if (type == null) {
      writer.writeNull();
      return;
    }
    writer.writeArrayHeader(10);
    writer.writeBulk(type.getWireName());
    writer.writeInteger(type.arity);
    writer.writeSetHeader(1);
    writer.writeStatus(
        switch (type.access) {
          case READ -> "readonly";
          case WRITE -> "write";
          case NONE -> "loading";
        });
    writer.writeInteger(type.firstKeyIndex);
    writer.writeInteger(type.lastKeyIndex);
    writer.writeInteger(type.keyStep);
    List<String> categories = listCategories(type);
    writer.writeSetHeader(categories.size());
    categories.forEach(category -> writer.writeStatus("@" + category));
    // Tips, key specifications and subcommands.
    for (int index = 0; index < 3; index++) {
      writer.writeArrayHeader(0);
    }
  }
}
