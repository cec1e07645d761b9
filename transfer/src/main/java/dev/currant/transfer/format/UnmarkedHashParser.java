package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Parses the hashes of one file whose encoding lacks the word {@code base64}. Their fields are
 * literal text. But release 0.3.0 exported encoded fields without that word, so a row that is
 * exactly as it wrote them is decoded. Not thread-safe.
 */
final class UnmarkedHashParser {
  private final BooleanSupplier hasExportLayout;
  private final Consumer<String> warningListener;
  private boolean hasReportedDecodedRow;
  private boolean hasReportedLiteralRow;

  /** Both arguments refer to the row that is being read. */
  UnmarkedHashParser(BooleanSupplier hasExportLayout, Consumer<String> warningListener) {
    this.hasExportLayout = hasExportLayout;
    this.warningListener = warningListener;
  }

  /** Returns the stored form. */
  byte[] parseHash(byte[] text) throws BadRowException {
    byte[] literalHash = HashText.parseHash(text, /* encoded= */ false);
    if (!new String(text, ISO_8859_1).contains('"' + Cells.BASE64_ENCODING + ':')) {
      return literalHash;
    }
    byte[] decodedHash;
    try {
      decodedHash = HashText.parseHash(text, /* encoded= */ true);
    } catch (BadRowException invalidBase64) {
      return literalHash;
    }
    if (Arrays.equals(decodedHash, literalHash) || !HashText.usesBase64(decodedHash)) {
      return literalHash;
    }
    if (hasExportLayout.getAsBoolean() && Arrays.equals(HashText.formatHash(decodedHash), text)) {
      if (!hasReportedDecodedRow) {
        hasReportedDecodedRow = true;
        warningListener.accept(
            "this row has the form of an export of release 0.3.0, so hash fields that start with base64: are decoded, here and in such rows below. To store such text unchanged, encode it once more, and add the word base64 to the row's encoding");
      }
      return decodedHash;
    }
    if (!hasReportedLiteralRow) {
      hasReportedLiteralRow = true;
      warningListener.accept(
          "a hash field that starts with base64: is stored as that text, here and below. To decode it, as for an edited export of release 0.3.0, start the row's encoding with the word base64");
    }
    return literalHash;
  }
}
