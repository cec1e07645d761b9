package dev.currant.server.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads a configuration file as UTF-8 text. */
public final class ConfigText {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final long MAX_FILE_BYTES = 64 << 20;

  private ConfigText() {}

  /**
   * As {@link #readText}, but no-break spaces, as in text copied from a web page, become spaces.
   * Not for secrets.
   */
  static String readNormalizedText(Path file) {
    return readText(file).replace('\u00A0', ' ');
  }

  /** Returns the text without its byte-order mark. */
  public static String readText(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new ConfigException("%s exceeds %d bytes".formatted(file, MAX_FILE_BYTES));
      }
      String text = Files.readString(file);
      if (text.indexOf('\0') >= 0) {
        throw new ConfigException(file + " contains NUL bytes; it must be UTF-8 text");
      }
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (NoSuchFileException exception) {
      throw new ConfigException(file + " does not exist", exception);
    } catch (CharacterCodingException exception) {
      throw new ConfigException(file + " is not UTF-8 text", exception);
    } catch (IOException exception) {
      throw new ConfigException("cannot read %s: %s".formatted(file, exception), exception);
    }
  }
}
