package dev.currant.transfer.format;

/** How a CSV file marks separators, quotes and line breaks that belong to a cell. */
public enum Quoting {
  /** RFC 4180: a cell may be quoted, and a quote inside it is doubled. */
  DOUBLE,
  /** A cell may be quoted, and a backslash escapes a quote, a backslash or the separator. */
  BACKSLASH,
  /** Each line is a row, and quotes are text. */
  NONE
}
