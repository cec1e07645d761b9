package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import java.util.List;

/**
 * One step of a scan.
 *
 * @param rows rows that are not deleted; may be empty before the end
 * @param nextCursor the position at which to continue; the end slot's position after the last page
 */
public record ScanPage(List<Entry> rows, long nextCursor) {}
