package dev.currant.server.request;

import dev.currant.core.update.UpdateReply;
import dev.currant.server.resp.RespWriter;

/** The reply shape of each update command, apart from its version and token. */
public enum UpdateFormat {
  /** {@code OK}, or nil if the condition failed. */
  STATUS,
  NUMBER,
  /** The previous value, or nil. */
  VALUE,
  /** {@code CSET} and {@code CDEL} have no result of their own. */
  NONE;

  void writeResult(RespWriter writer, UpdateReply reply) {
    switch (this) {
      case STATUS -> {
        if (reply.isApplied()) {
          writer.writeStatus("OK");
        } else {
          writer.writeNull();
        }
      }
      case NUMBER -> writer.writeInteger(reply.number());
      case VALUE -> writer.writeBulkOrNull(reply.value());
      case NONE -> {}
    }
  }
}
