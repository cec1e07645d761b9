package dev.currant.server.command;

import dev.currant.server.io.CommandHandler;
import dev.currant.server.io.IoThread;
import dev.currant.server.io.PendingReply;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.metrics.SlowLog;
import dev.currant.server.request.BlockingTasks;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** {@code SLOWLOG} and {@code CLIENT LIST}. Owned by one I/O thread. */
final class DiagnosticCommands {
  private static final int DEFAULT_ENTRY_COUNT = 10;

  private final Arguments arguments;
  private final NodeServices services;
  private final BlockingTasks blockingTasks;

  DiagnosticCommands(Arguments arguments, NodeServices services, BlockingTasks blockingTasks) {
    this.arguments = arguments;
    this.services = services;
    this.blockingTasks = blockingTasks;
  }

  PendingReply createSlowLogRequest(ClientSession session) {
    SlowLog log = services.metrics().slowLog;
    ReplyQueue replies = session.connection.getReplies();
    return switch (arguments.getText(1).toUpperCase(Locale.ROOT) + "/" + arguments.getCount()) {
      case "GET/2", "GET/3" -> {
        long entryCount = parseEntryCount();
        yield new TaskReply<>(
            replies,
            blockingTasks,
            () -> log.listEntries().stream().limit(entryCount).toList(),
            DiagnosticCommands::writeEntries);
      }
      case "LEN/2" ->
          new TaskReply<>(
              replies,
              blockingTasks,
              () -> (long) log.listEntries().size(),
              RespWriter::writeInteger);
      case "RESET/2" ->
          new TaskReply<>(
              replies,
              blockingTasks,
              Executors.callable(log::clearEntries, "OK"),
              RespWriter::writeStatus);
      default -> throw UnsupportedCommands.createSubcommandError(arguments, "GET, LEN and RESET");
    };
  }

  PendingReply createClientListRequest(ClientSession session) {
    Permissions.requireRole(session.getUser(), Role.ADMIN);
    LongPredicate idFilter = parseClientFilter();
    return new TaskReply<>(
        session.connection.getReplies(),
        blockingTasks,
        () -> {
          StringBuilder text = new StringBuilder();
          for (IoThread thread : services.ioThreads()) {
            thread.getEventLoop().submit(() -> appendClients(thread, idFilter, text)).get();
          }
          return text.toString();
        },
        RespWriter::writeVerbatim);
  }

  /** Runs on {@code thread}. */
  private static void appendClients(IoThread thread, LongPredicate idFilter, StringBuilder text) {
    for (CommandHandler handler : thread.listHandlers()) {
      if (handler instanceof ClientSession session && idFilter.test(session.id)) {
        text.append(session.activity.formatLine(session));
      }
    }
  }

  private LongPredicate parseClientFilter() {
    int count = arguments.getCount();
    boolean hasType = count == 4 && arguments.matchesName(2, "TYPE");
    if (count == 2 || (hasType && arguments.matchesName(3, "NORMAL"))) {
      return _ -> true;
    } else if (hasType
        && Stream.of("MASTER", "REPLICA", "SLAVE", "PUBSUB")
            .anyMatch(name -> arguments.matchesName(3, name))) {
      return _ -> false;
    } else if (count == 3 || !arguments.matchesName(2, "ID")) {
      throw new CommandException(
          "CLIENT LIST takes TYPE normal|master|replica|pubsub, or ID id...");
    }
    Set<Long> ids = new HashSet<>();
    for (int index = 3; index < count; index++) {
      ids.add(arguments.parseInteger(index, "ID", 1, Long.MAX_VALUE));
    }
    return ids::contains;
  }

  private long parseEntryCount() {
    if (arguments.getCount() == 2) {
      return DEFAULT_ENTRY_COUNT;
    }
    return arguments.matchesName(2, "-1")
        ? SlowLog.MAX_ENTRY_COUNT
        : arguments.parseInteger(2, "count", 0, Long.MAX_VALUE);
  }

  private static void writeEntries(RespWriter writer, List<SlowLog.Entry> entries) {
    writer.writeArrayHeader(entries.size());
    for (SlowLog.Entry entry : entries) {
      writer.writeArrayHeader(6);
      writer.writeInteger(entry.id());
      writer.writeInteger(entry.epochSeconds());
      writer.writeInteger(entry.durationMicros());
      writer.writeArrayHeader(entry.words().size());
      entry.words().forEach(writer::writeBulk);
      writer.writeBulk(entry.clientAddress());
      writer.writeBulk(entry.clientName());
    }
  }
}
