package dev.currant.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * The reserved keys under which {@code import}, {@code delete} and {@code restore} record their
 * progress. Their rows are replicated and moved like all others, but scans, {@code DBSIZE} and
 * {@code CHANGES} omit them. See journal/import-job-records.md.
 */
public final class JobKeys {
  /** No UTF-8 text starts with the byte 0xff. */
  private static final String PREFIX_TEXT = "\377\0currant-job:";

  private static final byte[] PREFIX = PREFIX_TEXT.getBytes(ISO_8859_1);

  /** Starts the name of a checkpoint, after the namespace. */
  public static final String CHECKPOINT_NAME_PREFIX = "checkpoint:";

  private static final Pattern CHECKPOINT_KEY =
      Pattern.compile(Pattern.quote(PREFIX_TEXT) + "(user:[^:]*:)?" + CHECKPOINT_NAME_PREFIX);

  private JobKeys() {}

  /** Returns the reserved key for {@code name}, which must be ASCII and may have a hash tag. */
  public static byte[] createKey(String name) {
    return (PREFIX_TEXT + name).getBytes(ISO_8859_1);
  }

  /** Returns the start of the names that belong to a named user. The default user has none. */
  public static String formatNamespace(String userName) {
    return userName.equals("default") ? "" : "user:" + userName + ":";
  }

  public static boolean isCheckpointKey(byte[] key) {
    return isJobKey(key) && CHECKPOINT_KEY.matcher(new String(key, ISO_8859_1)).lookingAt();
  }

  public static boolean isJobKey(byte[] key) {
    return isJobKey(key, 0, key.length);
  }

  /** Tests the key that occupies {@code buffer} from {@code startIndex} to {@code endIndex}. */
  public static boolean isJobKey(byte[] buffer, int startIndex, int endIndex) {
    return endIndex - startIndex >= PREFIX.length
        && Arrays.equals(buffer, startIndex, startIndex + PREFIX.length, PREFIX, 0, PREFIX.length);
  }
}
