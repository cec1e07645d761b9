package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;

/** Rejects one command with an error reply. It has no stack trace. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String detail;

  public CommandException(String detail) {
    this(ErrorCode.ERR, detail);
  }

  public CommandException(ErrorCode code, String detail) {
    super(detail, null, false, false);
    this.code = code;
    this.detail = detail;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the text that follows the code. */
  public String getDetail() {
    return detail;
  }
}
