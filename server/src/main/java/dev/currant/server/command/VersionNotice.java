package dev.currant.server.command;

import dev.currant.protocol.HealthReply;
import dev.currant.server.io.CommandHandler;
import dev.currant.server.io.IoThread;
import dev.currant.server.resp.RespWriter;
import java.util.List;

/** Tells Java clients of a topology version before their next probe. */
public final class VersionNotice {
  private VersionNotice() {}

  /** Thread-safe. */
  public static void notifyClients(List<IoThread> threads, long version) {
    RespWriter writer = new RespWriter();
    writer.writeArrayHeader(2);
    writer.writeBulkNumber(HealthReply.VERSION_NOTICE_TAG);
    writer.writeInteger(version);
    byte[] notice = writer.removeBytes(0);
    threads.forEach(thread -> thread.getEventLoop().execute(() -> sendNotice(thread, notice)));
  }

  private static void sendNotice(IoThread thread, byte[] notice) {
    for (CommandHandler handler : thread.listHandlers()) {
      if (handler instanceof ClientSession session && session.activity.topologyVersion >= 0) {
        session.connection.getReplies().addNotice(notice);
      }
    }
  }
}
