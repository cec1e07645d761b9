package dev.currant.client.internal.connection;

import dev.currant.client.internal.request.Request;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the tags of one connection to their requests. An entry is freed only by its reply, never by
 * a timeout or a cancellation, so a late reply cannot reach another call. A tag is the entry's
 * index plus a generation, which exposes a duplicated reply. Tag 0 is never issued.
 */
public final class InFlightTable {
  private static final int INDEX_BITS = 20;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int GENERATION_COUNT = 90;

  private final int maxSize;
  private @Nullable Request[] requests = new Request[0];
  private int[] tags = new int[0];
  private long[] sendOffsets = new long[0];

  /** The elements from {@code size} on are the free indexes. */
  private int[] freeIndexes = new int[0];

  private int size;
  private int readCount;

  InFlightTable(int maxSize) {
    this.maxSize = maxSize;
  }

  public int getSize() {
    return size;
  }

  boolean isFull() {
    return size == maxSize;
  }

  boolean hasWrites() {
    return size > readCount;
  }

  public boolean hasReads() {
    return readCount > 0;
  }

  /** Adds {@code request} to a table that is not full, and returns its tag. */
  int addRequest(Request request) {
    if (size == requests.length) {
      int capacity = Math.min(maxSize, Math.max(16, 2 * size));
      requests = Arrays.copyOf(requests, capacity);
      tags = Arrays.copyOf(tags, capacity);
      sendOffsets = Arrays.copyOf(sendOffsets, capacity);
      freeIndexes = new int[capacity];
      Arrays.setAll(freeIndexes, index -> index);
    }
    int index = freeIndexes[size++];
    int generation = (tags[index] >>> INDEX_BITS) % GENERATION_COUNT + 1;
    requests[index] = request;
    tags[index] = generation << INDEX_BITS | index;
    readCount += request.isRead() ? 1 : 0;
    return tags[index];
  }

  /** Stores how many of the connection's bytes precede the request with {@code tag}. */
  void setSendOffset(int tag, long sendOffset) {
    sendOffsets[tag & INDEX_MASK] = sendOffset;
  }

  /** Valid until another request takes the entry of {@code tag}. */
  long getSendOffset(long tag) {
    return sendOffsets[(int) (tag & INDEX_MASK)];
  }

  Request removeRequest(long tag) throws ProtocolException {
    int index = (int) (tag & INDEX_MASK);
    Request request = index < tags.length && tags[index] == tag ? requests[index] : null;
    if (request == null) {
      throw new ProtocolException("reply has unknown tag " + tag);
    }
    requests[index] = null;
    freeIndexes[--size] = index;
    readCount -= request.isRead() ? 1 : 0;
    return request;
  }

  public List<Request> listRequests() {
    List<Request> result = new ArrayList<>(size);
    for (Request request : requests) {
      if (request != null) {
        result.add(request);
      }
    }
    return result;
  }
}
