package dev.currant.transfer.format;

import java.util.regex.Pattern;

/** Files that users have at hand and that are not UTF-8 text, by their first bytes. */
enum UnsupportedFormat {
  GZIP("\\x1f\\x8b", "compressed with gzip; decompress it first"),
  ZSTD("\\x28\\xb5\\x2f\\xfd", "compressed with zstd; decompress it first"),
  BZIP2("BZh[1-9]1AY&SY", "compressed with bzip2; decompress it first"),
  XZ("\\xfd7zXZ", "compressed with xz; decompress it first"),
  ZIP(
      "PK\\x03\\x04",
      "an Excel workbook (xlsx) or another zip archive; save it as CSV in UTF-8, or unpack it"),
  XLS("\\xd0\\xcf\\x11\\xe0", "an Excel workbook (xls); save it as CSV in UTF-8"),
  PARQUET("PAR1\\x15", "in Parquet format; convert it to CSV or JSON Lines"),
  UTF_16("\\xff\\xfe|\\xfe\\xff", "UTF-16 text; save it as UTF-8"),
  BACKUP(Pattern.quote(BackupWriter.SIGNATURE), "a Currant backup; load it with 'currant restore'");

  private final Pattern signature;
  private final String description;

  UnsupportedFormat(String signature, String description) {
    this.signature = Pattern.compile(signature);
    this.description = description;
  }

  /** Throws if {@code prefix}, which has one character per byte, starts such a file. */
  static void checkPrefix(String prefix) {
    for (UnsupportedFormat format : values()) {
      if (format.signature.matcher(prefix).lookingAt()) {
        throw new IllegalArgumentException("the file is " + format.description);
      }
    }
  }
}
