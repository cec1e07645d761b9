package dev.currant.server;

import static dev.currant.storage.io.NativeFunctions.callFunction;
import static dev.currant.storage.io.NativeFunctions.findFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Linux doubles a process's table of file descriptors as it fills, and each time blocks the
 * accepting thread for an RCU grace period. The table never shrinks. See journal/native-tls.md.
 */
final class DescriptorTable {
  private static final int STANDARD_ERROR = 2;
  private static final int F_DUPFD = 0;

  private DescriptorTable() {}

  /** Grows the table now. Has no effect if {@code descriptorCount} exceeds the process's limit. */
  static void reserveDescriptors(int descriptorCount) {
    int descriptor =
        (int)
            callFunction(
                findFunction(
                    "fcntl",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.firstVariadicArg(2)),
                STANDARD_ERROR,
                F_DUPFD,
                descriptorCount - 1);
    if (descriptor >= 0) {
      callFunction(findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT)), descriptor);
    }
  }
}
