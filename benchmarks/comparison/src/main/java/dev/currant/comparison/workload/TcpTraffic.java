package dev.currant.comparison.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.regex.Pattern;

/**
 * What the open TCP connections of one listening port have carried in both directions.
 *
 * @param packetCount the segments with payload
 */
public record TcpTraffic(long byteCount, long packetCount) {
  private static final Pattern BYTE_FIELDS = Pattern.compile("\\bbytes_(?:sent|received):(\\d+)");
  private static final Pattern PACKET_FIELDS = Pattern.compile("\\bdata_segs_(?:out|in):(\\d+)");

  /** Reads the kernel's counters with {@code ss}; {@code address} is the listener's HOST:PORT. */
  public static TcpTraffic readCounters(String address) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("ss", "--tcp", "--info", "--numeric", "src", address)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("ss exited with code " + process.exitValue() + " for " + address);
    }
    return new TcpTraffic(sumFields(BYTE_FIELDS, output), sumFields(PACKET_FIELDS, output));
  }

  public TcpTraffic subtractCounters(TcpTraffic start) {
    return new TcpTraffic(byteCount - start.byteCount, packetCount - start.packetCount);
  }

  private static long sumFields(Pattern fields, String output) {
    return fields
        .matcher(output)
        .results()
        .mapToLong(field -> Long.parseLong(field.group(1)))
        .sum();
  }
}
