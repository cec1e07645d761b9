package dev.currant.protocol;

/**
 * What a read with {@code WITHMETADATA} reports about a key besides its value and version.
 *
 * @param attributes of the type {@code DELETED} if the key is missing
 * @param writeVersion the version of the key's last write, delete or update by a client
 * @param blindWriteVersion the version of the last write or delete whose effect did not depend on
 *     the key's previous state, or an {@linkplain Versions#isUpperBound upper bound} of it. The
 *     key's state results from that write and the atomic updates since.
 */
public record KeyMetadata(KeyAttributes attributes, long writeVersion, long blindWriteVersion) {
  /** Creates an instance from the elements of a reply. */
  public static KeyMetadata createFromFields(
      boolean exists,
      boolean isHash,
      long deadlineMillis,
      long sequence,
      long writeVersion,
      long blindWriteVersion) {
    KeyAttributes attributes =
        new KeyAttributes(
            isHash ? KeyAttributes.Type.HASH : KeyAttributes.Type.STRING, deadlineMillis, sequence);
    return new KeyMetadata(
        exists ? attributes : attributes.toExpired(), writeVersion, blindWriteVersion);
  }
}
