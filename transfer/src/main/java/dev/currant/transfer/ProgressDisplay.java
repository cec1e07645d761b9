package dev.currant.transfer;

import dev.currant.transfer.format.InputListener;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarConsumer;
import me.tongfei.progressbar.ProgressBarStyle;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedInputStream;

/**
 * Shows progress bars and messages: a bar is redrawn in place on a terminal, and is a line every 10
 * seconds elsewhere. Thread-safe.
 */
public final class ProgressDisplay implements InputListener {
  private static final int TERMINAL_INTERVAL_MILLIS = 200;
  private static final int LOG_INTERVAL_MILLIS = 10_000;
  private static final int BAR_WIDTH_CHARACTERS = 79;
  private static final String ERASE_LINE = "\r\u001b[K";

  private final PrintWriter output;
  private final boolean terminal;
  private final AtomicLong badRowCount = new AtomicLong();
  private volatile String rowVerb = "imported";

  /** The library does not close the consumer of a bar that ends before it was first drawn. */
  record Bar(ProgressBar progress, ProgressBarConsumer consumer) implements AutoCloseable {
    @Override
    public void close() {
      progress.close();
      consumer.close();
    }
  }

  public ProgressDisplay(PrintWriter output, boolean terminal) {
    this.output = output;
    this.terminal = terminal;
  }

  /**
   * Opens a file or pipe whose bar follows the bytes read, and ends when the stream is closed.
   * Standard input itself stays open.
   */
  public InputStream openFile(String taskName, Path file) throws IOException {
    boolean isInherited = isStandardInput(file);
    InputStream input;
    try {
      input =
          isInherited ? new FileInputStream(FileDescriptor.in) : new FileInputStream(file.toFile());
    } catch (FileNotFoundException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
    long sizeBytes = Files.isRegularFile(file) ? Files.size(file) : -1;
    boolean large = sizeBytes < 0 || sizeBytes > 10_000_000;
    Bar bar = createBar(taskName, sizeBytes, large ? " MB" : " B", large ? 1_000_000 : 1);
    return new ProgressBarWrappedInputStream(input, bar.progress()) {
      @Override
      public void close() throws IOException {
        try (bar) {
          if (!isInherited) {
            in.close();
          }
        }
      }
    };
  }

  /** As {@link #openFile} for a regular file, but also reads standard input from offset 0. */
  public InputStream openFileAtStart(String taskName, Path file) throws IOException {
    if (isStandardInput(file)) {
      new FileInputStream(FileDescriptor.in).getChannel().position(0);
    }
    return openFile(taskName, file);
  }

  /** Returns the offset at which {@link #openFile} starts to read the regular file {@code file}. */
  public static long getStartOffset(Path file) throws IOException {
    return isStandardInput(file)
        ? new FileInputStream(FileDescriptor.in).getChannel().position()
        : 0;
  }

  static boolean isStandardInput(Path file) throws IOException {
    return Objects.equals(DescriptorOutputStream.findDescriptor(file), 0);
  }

  public void printMessage(String message) {
    output.println((terminal ? ERASE_LINE : "") + message);
    output.flush();
  }

  /** Sets the past participle that says what a bad row misses. */
  public void setRowVerb(String rowVerb) {
    this.rowVerb = rowVerb;
  }

  public long getBadRowCount() {
    return badRowCount.get();
  }

  @Override
  public void reportBadRow(long lineNumber, String cause) {
    badRowCount.incrementAndGet();
    printMessage("line " + lineNumber + ": not " + rowVerb + ": " + cause);
  }

  @Override
  public void reportWarning(long lineNumber, String message) {
    printMessage("line " + lineNumber + ": warning: " + message);
  }

  Bar createBar(String taskName, long maximum, String unitName, long unitSize) {
    long startNanos = System.nanoTime();
    Consumer<String> renderer =
        text -> {
          if (terminal) {
            output.print(ERASE_LINE + text);
            output.flush();
          } else if (System.nanoTime() - startNanos
              >= TimeUnit.MILLISECONDS.toNanos(LOG_INTERVAL_MILLIS)) {
            printMessage(text);
          }
        };
    ProgressBarConsumer consumer =
        new DelegatingProgressBarConsumer(renderer, BAR_WIDTH_CHARACTERS) {
          // The library's thread can still draw after the bar was closed.
          private boolean closed;

          @Override
          public synchronized void accept(String text) {
            if (!closed) {
              super.accept(text);
            }
          }

          @Override
          public synchronized void close() {
            if (terminal && !closed) {
              output.println();
              output.flush();
            }
            closed = true;
          }
        };
    ProgressBar progress =
        new ProgressBarBuilder()
            .setTaskName(taskName)
            .setInitialMax(maximum)
            .setStyle(ProgressBarStyle.ASCII)
            .continuousUpdate()
            .setUpdateIntervalMillis(terminal ? TERMINAL_INTERVAL_MILLIS : LOG_INTERVAL_MILLIS)
            .setUnit(unitName, unitSize)
            .setConsumer(consumer)
            .build();
    return new Bar(progress, consumer);
  }
}
