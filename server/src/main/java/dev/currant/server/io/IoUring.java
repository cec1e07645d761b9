package dev.currant.server.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * A Linux io_uring that runs non-blocking socket calls, many per system call. Each call has
 * completed when {@link #runCalls} returns, so the kernel keeps no buffer. The offsets are those of
 * linux/io_uring.h. Owned by the thread that opens it.
 */
final class IoUring implements AutoCloseable {
  static final byte SEND_OPCODE = 26;
  static final byte RECEIVE_OPCODE = 27;

  private static final long SETUP_SYSCALL = 425;
  private static final long ENTER_SYSCALL = 426;

  /** SUBMIT_ALL, SINGLE_ISSUER and DEFER_TASKRUN, which need Linux 6.1. */
  private static final int SETUP_FLAGS = (1 << 7) | (1 << 12) | (1 << 13);

  private static final long ENTER_GETEVENTS = 1;
  static final int MSG_DONTWAIT_NOSIGNAL = 0x40 | 0x4000;
  private static final long PROT_READ_WRITE = 3;
  private static final long MAP_SHARED = 1;
  private static final long SUBMISSIONS_MAP_OFFSET = 0x1000_0000;
  private static final int MAX_ENTER_ATTEMPTS = 1_000;

  private static final int PARAMS_BYTES = 120;
  private static final int PARAMS_FLAGS = 8;
  private static final int PARAMS_SUBMISSION_HEAD = 40;
  private static final int PARAMS_SUBMISSION_TAIL = 44;
  private static final int PARAMS_SUBMISSION_ARRAY = 64;
  private static final int PARAMS_COMPLETION_HEAD = 80;
  private static final int PARAMS_COMPLETION_TAIL = 84;
  private static final int PARAMS_COMPLETIONS = 100;

  private static final long SUBMISSION_BYTES = 64;
  private static final int SUBMISSION_DESCRIPTOR = 4;
  private static final int SUBMISSION_ADDRESS = 16;
  private static final int SUBMISSION_LENGTH = 24;
  private static final int SUBMISSION_MESSAGE_FLAGS = 28;
  private static final int SUBMISSION_USER_DATA = 32;
  private static final long COMPLETION_BYTES = 16;
  private static final int COMPLETION_RESULT = 8;

  private static final MethodHandle SYSCALL =
      findFunction("syscall", 7, Linker.Option.firstVariadicArg(1));
  private static final MethodHandle MMAP = findFunction("mmap", 6);
  private static final MethodHandle MUNMAP = findFunction("munmap", 2);
  private static final MethodHandle CLOSE = findFunction("close", 1);

  private final long descriptor;
  private final int entryCount;
  private final MemorySegment params;
  private final MemorySegment rings;
  private final MemorySegment submissions;
  private int submissionTail;
  private int completionHead;

  private IoUring(long descriptor, int entryCount, MemorySegment params) {
    this.descriptor = descriptor;
    this.entryCount = entryCount;
    this.params = params;
    long arrayOffset = params.get(JAVA_INT, PARAMS_SUBMISSION_ARRAY);
    rings = mapMemory(arrayOffset + (long) entryCount * Integer.BYTES, 0);
    submissions = mapMemory(entryCount * SUBMISSION_BYTES, SUBMISSIONS_MAP_OFFSET);
  }

  /**
   * Returns null if the kernel is too old or forbids io_uring. {@code entryCount} is a power of 2.
   */
  static @Nullable IoUring openRing(int entryCount) {
    MemorySegment params = Arena.ofAuto().allocate(PARAMS_BYTES, Long.BYTES);
    params.set(JAVA_INT, PARAMS_FLAGS, SETUP_FLAGS);
    long descriptor = callSystem(SETUP_SYSCALL, entryCount, params.address(), 0, 0);
    if (descriptor < 0) {
      return null;
    }
    IoUring ring = new IoUring(descriptor, entryCount, params);
    if (ring.rings.byteSize() == 0 || ring.submissions.byteSize() == 0) {
      ring.close();
      return null;
    }
    for (int index = 0; index < entryCount; index++) {
      long offset = ring.getRingOffset(PARAMS_SUBMISSION_ARRAY) + (long) index * Integer.BYTES;
      ring.rings.set(JAVA_INT, offset, index);
    }
    return ring;
  }

  /** Queues a call whose result {@link #runCalls} stores at {@code resultIndex}. */
  void addCall(byte opcode, int socketDescriptor, long address, int length, int resultIndex) {
    long entry = (submissionTail++ & (entryCount - 1)) * SUBMISSION_BYTES;
    submissions.set(JAVA_BYTE, entry, opcode);
    submissions.set(JAVA_INT, entry + SUBMISSION_DESCRIPTOR, socketDescriptor);
    submissions.set(JAVA_LONG, entry + SUBMISSION_ADDRESS, address);
    submissions.set(JAVA_INT, entry + SUBMISSION_LENGTH, length);
    submissions.set(JAVA_INT, entry + SUBMISSION_MESSAGE_FLAGS, MSG_DONTWAIT_NOSIGNAL);
    submissions.set(JAVA_LONG, entry + SUBMISSION_USER_DATA, resultIndex);
  }

  /**
   * Runs the queued calls. A result is a byte count or a negated errno. The kernel uses the rings
   * only during this thread's system call, so plain accesses suffice.
   */
  void runCalls(int[] results) {
    rings.set(JAVA_INT, getRingOffset(PARAMS_SUBMISSION_TAIL), submissionTail);
    for (int attempt = 0; completionHead != submissionTail; attempt++) {
      if (attempt == MAX_ENTER_ATTEMPTS) {
        throw new IllegalStateException("io_uring_enter failed " + attempt + " times in a row");
      }
      int submissionHead = rings.get(JAVA_INT, getRingOffset(PARAMS_SUBMISSION_HEAD));
      callSystem(
          ENTER_SYSCALL,
          descriptor,
          submissionTail - submissionHead,
          submissionTail - completionHead,
          ENTER_GETEVENTS);
      readCompletions(results);
    }
  }

  @Override
  public void close() {
    callFunction(MUNMAP, rings.address(), rings.byteSize());
    callFunction(MUNMAP, submissions.address(), submissions.byteSize());
    callFunction(CLOSE, descriptor);
  }

  private void readCompletions(int[] results) {
    long completions = getRingOffset(PARAMS_COMPLETIONS);
    int completionTail = rings.get(JAVA_INT, getRingOffset(PARAMS_COMPLETION_TAIL));
    for (; completionHead != completionTail; completionHead++) {
      // The completion ring has twice the entries of the submission ring.
      long entry = completions + (completionHead & (2 * entryCount - 1)) * COMPLETION_BYTES;
      results[(int) rings.get(JAVA_LONG, entry)] = rings.get(JAVA_INT, entry + COMPLETION_RESULT);
    }
    rings.set(JAVA_INT, getRingOffset(PARAMS_COMPLETION_HEAD), completionHead);
  }

  private long getRingOffset(int paramsOffset) {
    return params.get(JAVA_INT, paramsOffset);
  }

  /** Returns an empty segment if the mapping fails. */
  private MemorySegment mapMemory(long sizeBytes, long offset) {
    long address =
        callFunction(MMAP, 0L, sizeBytes, PROT_READ_WRITE, MAP_SHARED, descriptor, offset);
    return address == -1
        ? MemorySegment.NULL
        : MemorySegment.ofAddress(address).reinterpret(sizeBytes);
  }

  private static long callSystem(long number, long first, long second, long third, long fourth) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L, 0L);
    } catch (Throwable error) {
      throw new IllegalStateException("system call " + number + " failed", error);
    }
  }

  private static long callFunction(MethodHandle function, Object... arguments) {
    try {
      return (long) function.invokeWithArguments(arguments);
    } catch (Throwable error) {
      throw new IllegalStateException("native call " + function + " failed", error);
    }
  }

  /** On the supported 64-bit platforms, every integer or pointer argument fills one register. */
  private static MethodHandle findFunction(
      String name, int parameterCount, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] parameters =
        Collections.nCopies(parameterCount, JAVA_LONG).toArray(MemoryLayout[]::new);
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_LONG, parameters),
        options);
  }
}
