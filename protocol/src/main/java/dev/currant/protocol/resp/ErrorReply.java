package dev.currant.protocol.resp;

import dev.currant.protocol.ErrorCode;

/** An error element of a reply. */
public record ErrorReply(ErrorCode code, String detail) {
  /** A {@code text} that starts with no {@link ErrorCode} becomes the detail of an {@code ERR}. */
  static ErrorReply parseText(String text) {
    for (ErrorCode code : ErrorCode.values()) {
      if (text.equals(code.name()) || text.startsWith(code + " ")) {
        return new ErrorReply(code, text.substring(code.name().length()).strip());
      }
    }
    return new ErrorReply(ErrorCode.ERR, text);
  }
}
