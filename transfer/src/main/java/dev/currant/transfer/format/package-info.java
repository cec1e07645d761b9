/**
 * Streaming readers and writers of CSV, JSON Lines and backup files.
 *
 * <h2>Input</h2>
 *
 * <p>Files are UTF-8, with or without a byte-order mark, with LF, CRLF or CR. Field names match in
 * any letter case. Blank rows are skipped.
 *
 * <ul>
 *   <li>Header: The first of the first 50 lines that names the required columns. Lines above it are
 *       skipped with a warning.
 *   <li>Separator: Comma, semicolon, tab or {@code |}, whichever the header uses.
 *   <li>White space around an unquoted cell: Kept with a warning; in a key it makes a bad row. See
 *       {@code --trim}.
 *   <li>Too few cells, or text beyond the last column: A bad row.
 *   <li>A key that is {@code Total}: Imported with a warning.
 *   <li>A repeated header, as in joined files: Skipped with a warning. With its columns in another
 *       order, or with other columns, it ends the import.
 *   <li>An unnamed column before the last named one: Left out with a warning.
 *   <li>Columns other than {@code key}, {@code value} and {@code encoding}: Left out with a
 *       warning, unless there is a {@code --key-column}.
 * </ul>
 *
 * <p>A {@code jsonl} file may also be an array of objects, or a sequence of indented objects. A key
 * is a string or a number. A string value is stored as its text, and any other as compact JSON;
 * {@code null} makes a bad row. An empty key, a key over 1 KiB and a value over 1 MiB make a bad
 * row in both formats. Compressed files, workbooks and Parquet are refused.
 *
 * <h2>Quoting</h2>
 *
 * <ul>
 *   <li>{@code double}: RFC 4180: a quoted cell may hold separators, line breaks and {@code ""}.
 *       Detected if the first MiB: is valid in this style.
 *   <li>{@code backslash}: The same, but {@code \} escapes a quote, a backslash or the separator.
 *       Detected if the first MiB: is valid in this style and not in {@code double}.
 *   <li>{@code none}: Each line is a row, and quotes are text. Detected if the first MiB: is valid
 *       in neither, is separated by tabs, and has no cell enclosed in quotes.
 * </ul>
 *
 * <p>Without the option, a quoted cell whose lines could also be separate rows ends the import at
 * that line. Files from {@code export} never do.
 *
 * <h2>Output</h2>
 *
 * <p>In a row whose {@code encoding} is {@code base64}, and only there, a key or value that starts
 * with {@code base64:} stands for the decoded bytes. Export uses this for bytes that are not UTF-8,
 * for control characters other than tab and LF, and for the empty key. In CSV it also uses it for
 * any cell that a spreadsheet could run as a formula: one with {@code =}, {@code +}, {@code -} or
 * {@code @} at its start or after a semicolon or tab, except a plain signed number. {@code import}
 * restores all of them exactly.
 */
package dev.currant.transfer.format;
