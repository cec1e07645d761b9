package dev.currant.storage.io;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls of the C library that are too rare for their boxed arguments to matter. */
public final class NativeFunctions {
  public static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  private NativeFunctions() {}

  public static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }

  public static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable error) {
      throw new IllegalStateException("native call " + function + " failed", error);
    }
  }
}
