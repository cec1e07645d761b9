package dev.currant.storage.cache;

import static dev.currant.storage.io.NativeFunctions.IS_LINUX;
import static dev.currant.storage.io.NativeFunctions.callFunction;
import static dev.currant.storage.io.NativeFunctions.findFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Zeroed native memory whose pages become resident on first use, unlike {@link Arena}'s. */
public final class NativeMemory {
  /** A multiple of the base page size on every supported platform. */
  static final int PAGE_BYTES = 64 << 10;

  /**
   * All addresses. The JIT compiler removes most checks of a constant segment, which saves a sixth
   * of a cached read. The caller bounds the address, and keeps the memory's owner reachable.
   */
  static final MemorySegment PROCESS_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int M_TRIM_THRESHOLD = -1;
  private static final int M_MMAP_THRESHOLD = -3;

  /** Below RocksDB's memtable blocks and file buffers, which have 1 MiB or more. */
  private static final int MALLOC_THRESHOLD_BYTES = 512 << 10;

  private static final MethodHandle CALLOC =
      findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private NativeMemory() {}

  /**
   * Makes glibc return large freed blocks to the kernel; does nothing with another C library. By
   * default it raises both thresholds to the largest freed block, and each of its arenas, up to 8
   * per core, then retains megabytes. See journal/resident-memory.md.
   */
  public static void limitRetainedMemory() {
    if (Linker.nativeLinker().defaultLookup().find("mallopt").isPresent()) {
      MethodHandle mallopt =
          findFunction("mallopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
      callFunction(mallopt, M_MMAP_THRESHOLD, MALLOC_THRESHOLD_BYTES);
      callFunction(mallopt, M_TRIM_THRESHOLD, MALLOC_THRESHOLD_BYTES);
    }
  }

  /** The memory is freed once unreachable, so a late reader can never touch an unmapped page. */
  static MemorySegment allocateMemory(long sizeBytes) {
    long paddedBytes = sizeBytes + HUGE_PAGE_BYTES;
    MemorySegment pointer = (MemorySegment) callFunction(CALLOC, paddedBytes, 1L);
    if (pointer.address() == 0) {
      throw new IllegalStateException("cannot reserve " + paddedBytes + " bytes for cache_bytes");
    }
    return pointer
        .reinterpret(paddedBytes, Arena.ofAuto(), address -> callFunction(FREE, address))
        .asSlice(-pointer.address() & (HUGE_PAGE_BYTES - 1), sizeBytes);
  }

  /** Zeroes a page-aligned range and, on Linux, returns its pages to the kernel. */
  static void releasePages(MemorySegment range) {
    if (!adviseKernel(range, MADV_DONTNEED)) {
      range.fill((byte) 0);
    }
  }

  /** Has no effect where transparent huge pages are unavailable. */
  static void requestHugePages(MemorySegment range) {
    adviseKernel(range, MADV_HUGEPAGE);
  }

  /**
   * Makes a page-aligned range resident without changing it. Needs Linux 5.14, else does nothing.
   */
  static void populatePages(MemorySegment range) {
    // In pieces, since each call holds the process's memory map lock.
    for (long offset = 0; offset < range.byteSize(); offset += HUGE_PAGE_BYTES) {
      adviseKernel(
          range.asSlice(offset, Math.min(HUGE_PAGE_BYTES, range.byteSize() - offset)),
          MADV_POPULATE_WRITE);
    }
  }

  private static boolean adviseKernel(MemorySegment range, int advice) {
    return IS_LINUX && (int) callFunction(MADVISE, range, range.byteSize(), advice) == 0;
  }
}
