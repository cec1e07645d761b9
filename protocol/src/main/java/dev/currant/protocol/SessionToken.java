package dev.currant.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * One hybrid-clock value per region, merged by maximum. Mutable and not thread-safe.
 *
 * <p>The text form is unpadded base64url of a format byte, a 4-byte cluster tag and 8 bytes per
 * region, all big-endian. A token needs no signature: a node only compares it with its own clocks,
 * so a forged token can slow its sender's requests and nothing else.
 */
public final class SessionToken {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private final int clusterTag;
  private final long[] regionClocks;

  /** See {@link #mergeLocalClock}: the highest clock that came from anywhere else. */
  private long highestRemoteClock;

  private @Nullable SessionToken mirror;

  /** See {@link #recordLocalAnswer}. */
  private long localAnswerClock;

  // Consecutive requests mostly carry the same token, and get the same one back.
  private @Nullable Buffers lastEncoded;
  private @Nullable Buffers lastDecoded;

  /** Creates the token of a session that has seen nothing. */
  public SessionToken(String clusterId, int regionCount) {
    this(clusterId.hashCode(), new long[regionCount]);
  }

  private SessionToken(int clusterTag, long[] regionClocks) {
    this.clusterTag = clusterTag;
    this.regionClocks = regionClocks;
  }

  public SessionToken copyToken() {
    SessionToken copy = new SessionToken(clusterTag, regionClocks.clone());
    copy.highestRemoteClock = highestRemoteClock;
    copy.localAnswerClock = localAnswerClock;
    return copy;
  }

  /** Returns a copy in which no clock exceeds {@code maxClock}. */
  public SessionToken copyTokenUpTo(long maxClock) {
    SessionToken copy = copyToken();
    Arrays.setAll(copy.regionClocks, index -> Math.min(regionClocks[index], maxClock));
    copy.highestRemoteClock = Math.min(highestRemoteClock, maxClock);
    return copy;
  }

  /**
   * Merges a token in text form into this one.
   *
   * @throws IllegalArgumentException if it is malformed or belongs to another cluster
   */
  public void mergeText(byte[] buffer, int offset, int length) {
    ByteBuffer decoded = decodeText(buffer, offset, length);
    if (decoded.limit() < HEADER_BYTES || decoded.get(0) != FORMAT_VERSION) {
      throw new IllegalArgumentException("session token is malformed");
    }
    if (decoded.getInt(1) != clusterTag) {
      throw new ForeignTokenException();
    }
    if (decoded.limit() != getBinaryLength()) {
      throw new IllegalArgumentException("session token is malformed");
    }
    for (int regionIndex = 0; regionIndex < regionClocks.length; regionIndex++) {
      mergeClock(regionIndex, decoded.getLong(HEADER_BYTES + Long.BYTES * regionIndex));
    }
  }

  public void mergeToken(SessionToken other) {
    mergeWithoutMirroring(other);
    if (mirror != null && !equals(other)) {
      mirror.mergeToken(other);
    }
  }

  /**
   * Makes later merges into this token also apply to {@code target}. Copies do not inherit that.
   */
  public void mirrorMergesTo(SessionToken target) {
    mirror = target;
  }

  /** As {@link #mergeToken}, but not for the target of {@link #mirrorMergesTo}. */
  public void mergeWithoutMirroring(SessionToken other) {
    for (int index = 0; index < regionClocks.length; index++) {
      regionClocks[index] = Math.max(regionClocks[index], other.regionClocks[index]);
    }
    highestRemoteClock = Math.max(highestRemoteClock, other.highestRemoteClock);
    localAnswerClock = Math.max(localAnswerClock, other.localAnswerClock);
  }

  /**
   * Merges the clock of a reply. A voter's {@code memberId} is the index of its entry. A read
   * replica has no entry and raises all, because its region's voter may lack what it returned.
   */
  public void mergeClock(int memberId, long clock) {
    mergeLocalClock(memberId, clock);
    highestRemoteClock = Math.max(highestRemoteClock, clock);
    if (mirror != null) {
      mirror.highestRemoteClock = Math.max(mirror.highestRemoteClock, clock);
    }
  }

  /**
   * As {@link #mergeClock}, for a clock of the node that holds this object. The text form does not
   * keep the distinction.
   */
  public void mergeLocalClock(int memberId, long clock) {
    for (int index = 0; index < regionClocks.length; index++) {
      if (index == memberId || memberId >= regionClocks.length) {
        regionClocks[index] = Math.max(regionClocks[index], clock);
      }
    }
    if (mirror != null) {
      mirror.mergeLocalClock(memberId, clock);
    }
  }

  /** Returns the highest clock outside the entry of {@code memberId}, if it has one. */
  public long getHighestForeignClock(int memberId) {
    long highestClock = 0;
    for (int index = 0; index < regionClocks.length; index++) {
      if (index != memberId) {
        highestClock = Math.max(highestClock, regionClocks[index]);
      }
    }
    return highestClock;
  }

  /** Merges only those clocks of {@code other} that exceed the same region's in {@code floor}. */
  public void mergeClocksAbove(SessionToken other, SessionToken floor) {
    for (int regionIndex = 0; regionIndex < regionClocks.length; regionIndex++) {
      if (other.regionClocks[regionIndex] > floor.regionClocks[regionIndex]) {
        mergeClock(regionIndex, other.regionClocks[regionIndex]);
      }
    }
  }

  /** Returns whether no clock exceeds the same region's in both of the other tokens. */
  public boolean isCoveredBy(SessionToken first, SessionToken second) {
    for (int index = 0; index < regionClocks.length; index++) {
      if (regionClocks[index] > Math.max(first.regionClocks[index], second.regionClocks[index])) {
        return false;
      }
    }
    return true;
  }

  public long getHighestClock() {
    return getHighestForeignClock(-1);
  }

  /** Returns the highest clock that did not come from {@link #mergeLocalClock}. */
  public long getHighestRemoteClock() {
    return highestRemoteClock;
  }

  /** Call this after merging an answer of the node that holds this object. */
  public void recordLocalAnswer() {
    localAnswerClock = getHighestClock();
    if (mirror != null) {
      mirror.recordLocalAnswer();
    }
  }

  /** Returns the highest clock as of the last {@link #recordLocalAnswer}, or 0. */
  public long getLocalAnswerClock() {
    return localAnswerClock;
  }

  public void clearClocks() {
    highestRemoteClock = 0;
    localAnswerClock = 0;
    Arrays.fill(regionClocks, 0);
  }

  /** Returns the text form as ASCII bytes. */
  public byte[] encodeText() {
    return encodeInto(createBuffers());
  }

  /** Returns the length of the text form. */
  public int getTextLength() {
    return (4 * getBinaryLength() + 2) / 3;
  }

  /** Copies the text form to {@code buffer}. Allocates nothing after the first call. */
  public void writeText(byte[] buffer, int offset) {
    if (lastEncoded == null) {
      lastEncoded = createBuffers();
    }
    byte[] text = lastEncoded.hasClocks(regionClocks) ? lastEncoded.text : encodeInto(lastEncoded);
    System.arraycopy(text, 0, buffer, offset, text.length);
  }

  private byte[] encodeInto(Buffers buffers) {
    ByteBuffer binary = buffers.binary.clear().put(FORMAT_VERSION).putInt(clusterTag);
    for (long clock : regionClocks) {
      binary.putLong(clock);
    }
    ENCODER.encode(buffers.binaryBytes, buffers.text);
    buffers.valid = true;
    return buffers.text;
  }

  private ByteBuffer decodeText(byte[] buffer, int offset, int length) {
    try {
      if (length != getTextLength()) {
        return Base64.getUrlDecoder().decode(ByteBuffer.wrap(buffer, offset, length));
      }
      if (lastDecoded == null) {
        lastDecoded = createBuffers();
      }
      Buffers buffers = lastDecoded;
      if (!buffers.valid
          || !Arrays.equals(buffers.text, 0, length, buffer, offset, offset + length)) {
        buffers.valid = false;
        System.arraycopy(buffer, offset, buffers.text, 0, length);
        buffers.binary.limit(Base64.getUrlDecoder().decode(buffers.text, buffers.binaryBytes));
        buffers.valid = true;
      }
      return buffers.binary;
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("session token is malformed", exception);
    }
  }

  private int getBinaryLength() {
    return HEADER_BYTES + Long.BYTES * regionClocks.length;
  }

  private Buffers createBuffers() {
    return new Buffers(new byte[getBinaryLength()], new byte[getTextLength()]);
  }

  /** Both forms in arrays of their exact lengths, which {@link Base64} needs to work in place. */
  private static final class Buffers {
    final byte[] binaryBytes;
    final ByteBuffer binary;
    final byte[] text;

    /** Whether both forms describe the same token. */
    boolean valid;

    Buffers(byte[] binaryBytes, byte[] text) {
      this.binaryBytes = binaryBytes;
      this.binary = ByteBuffer.wrap(binaryBytes);
      this.text = text;
    }

    boolean hasClocks(long[] clocks) {
      boolean equal = valid;
      for (int index = 0; equal && index < clocks.length; index++) {
        equal = binary.getLong(HEADER_BYTES + Long.BYTES * index) == clocks[index];
      }
      return equal;
    }
  }

  /** The text is a token of another cluster. */
  public static final class ForeignTokenException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    ForeignTokenException() {
      super(ErrorDetails.FOREIGN_TOKEN);
    }
  }
}
