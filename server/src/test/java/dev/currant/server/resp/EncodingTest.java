package dev.currant.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Versions;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.math.BigDecimal;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class EncodingTest {
  @Test
  void printedConfidenceLiesBetweenTheRequestedAndTheReachedOne() {
    Random random = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      String requested = "0." + "9".repeat(random.nextInt(11)) + random.nextInt(1000);
      double required = Confidence.convertToDouble(parseConfidence(requested));
      double reached = random.nextBoolean() ? required : Math.min(1, Math.nextUp(required));
      String printed = encodeBulk(writer -> writer.writeConfidence(Confidence.roundDown(reached)));
      assertThat(new BigDecimal(printed))
          .isBetween(new BigDecimal(requested), new BigDecimal(reached));
    }
    assertThat(Confidence.roundDown(Math.nextDown(1.0))).isEqualTo(999_999_999);
  }

  @Test
  void confidenceOutsideTheRangeIsInvalid() {
    for (String text :
        new String[] {"", "-0.1", "1.0000000001", "0.9x", "Infinity", "1e999999999"}) {
      assertThat(parseConfidence(text)).as(text).isEqualTo(Confidence.INVALID);
    }
    assertThat(parseConfidence("1e-999999999")).isEqualTo(1);
  }

  @Test
  void integersOfEveryLengthAreDecimal() {
    RespWriter writer = new RespWriter();
    for (long value = -20; value < 1200; value++) {
      writer.writeInteger(value);
      assertThat(writer.removeBytes(0)).asString(US_ASCII).isEqualTo(":" + value + "\r\n");
    }
  }

  @Test
  void namesMatchInAnyCaseAndOnlyInFull() {
    NameTable<TimeUnit> table = new NameTable<>(TimeUnit.values());
    for (String padding : new String[] {"", "XXXXXXXXXXXXXXXX"}) {
      assertThat(findName(table, "days", padding)).isEqualTo(TimeUnit.DAYS);
      assertThat(findName(table, "MilliSeconds", padding)).isEqualTo(TimeUnit.MILLISECONDS);
      for (String name : new String[] {"", "day", "days ", "days\0", "millisec", "millisecondz"}) {
        assertThat(findName(table, name, padding)).as(name).isNull();
      }
    }
  }

  @Test
  void versionMatchesTheSharedFormat() {
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      long version = random.nextLong() >>> random.nextInt(64);
      assertThat(encodeBulk(writer -> writer.writeVersion(version)))
          .isEqualTo(Versions.formatVersion(version));
    }
  }

  @Test
  void replyIsDecodedByteByByte() {
    EmbeddedChannel channel = new EmbeddedChannel(new ReplyDecoder());
    for (byte next : "*3\r\n$2\r\n\r\n\r\n*2\r\n*0\r\n$-1\r\n-BUSY now\r\n".getBytes(US_ASCII)) {
      assertThat(channel.inboundMessages()).isEmpty();
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
    }
    Reply reply = channel.readInbound();
    assertThat(reply.getElement(0).getText()).isEqualTo("\r\n");
    assertThat(reply.getElement(1).getElement(0).getElements()).isEmpty();
    assertThat(reply.getElement(1).getElement(1).isNil()).isTrue();
    assertThat(reply.getElement(2).getErrorCode()).isEqualTo(ErrorCode.BUSY);
  }

  private static int parseConfidence(String text) {
    return Confidence.parseBillionths(text.getBytes(US_ASCII), 0, text.length());
  }

  private static String encodeBulk(Consumer<RespWriter> encoder) {
    RespWriter writer = new RespWriter();
    encoder.accept(writer);
    return new String(writer.removeBytes(0), US_ASCII).lines().toList().get(1);
  }

  private static @Nullable TimeUnit findName(
      NameTable<TimeUnit> table, String name, String padding) {
    ParsedCommands batch = new ParsedCommands();
    batch.resetBatch((name + padding).getBytes(US_ASCII));
    batch.addArgument(0, name.length());
    batch.endCommand(name.length());
    Arguments arguments = new Arguments(batch);
    batch.selectCommand(0, arguments);
    return table.findConstant(arguments, 0);
  }
}
