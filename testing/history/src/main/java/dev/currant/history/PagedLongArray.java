package dev.currant.history;

import java.util.ArrayList;
import java.util.List;

/** A zero-filled array that grows by pages, so that growth never copies it. */
final class PagedLongArray {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private final List<long[]> pages = new ArrayList<>();

  long getValue(int index) {
    int pageIndex = index >> PAGE_BITS;
    return pageIndex < pages.size() ? pages.get(pageIndex)[index & PAGE_MASK] : 0;
  }

  void setValue(int index, long value) {
    while (index >> PAGE_BITS >= pages.size()) {
      pages.add(new long[1 << PAGE_BITS]);
    }
    pages.get(index >> PAGE_BITS)[index & PAGE_MASK] = value;
  }

  /** Returns an index from which all values are zero. */
  int getCapacity() {
    return pages.size() << PAGE_BITS;
  }
}
