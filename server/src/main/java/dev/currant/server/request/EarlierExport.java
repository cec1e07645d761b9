package dev.currant.server.request;

import dev.currant.core.spi.Entry;
import java.util.List;

/**
 * Recognizes the pages that {@code backup} and {@code export} of releases up to 0.2.0 request.
 * Those tools would store a row without its type, deadline or sequence number, and report success.
 *
 * <p>They do not identify themselves, but every such release sends the same options. Other programs
 * that scan values are served. See journal/bug-920-previous-backup-drops-attributes.md.
 */
final class EarlierExport {
  static final String ERROR_DETAIL =
      "the cluster has hashes, deadlines or sequence numbers, which this client would omit; use"
          + " the tool or Java client of release 0.3.0 or later";

  private static final int PAGE_ROW_COUNT = 10_000;

  private EarlierExport() {}

  /** Returns whether such a tool has requested {@code rows}, and cannot store one of them. */
  static boolean omitsAttributes(RequestSettings settings, int rowLimit, List<Entry> rows) {
    return settings.tagged
        && !settings.repliesWithAttributes()
        && settings.options.confidence == 1
        && rowLimit == PAGE_ROW_COUNT
        && rows.stream()
            .anyMatch(
                row ->
                    !RowReplies.describeAttributes(row.getValue(), row.getAttributes()).isEmpty());
  }
}
