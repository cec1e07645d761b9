package dev.currant.client.internal.resp;

import static dev.currant.client.FakeNode.encodeItem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.resp.ReplyBuffer;
import dev.currant.protocol.resp.RespReader;
import java.io.ByteArrayInputStream;
import java.net.ProtocolException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplyBufferTest {
  private static ReadableByteChannel createChannel(String text, Random random) {
    return Channels.newChannel(
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            return super.read(
                target, offset, Math.min(length, 1 + random.nextInt(1 << random.nextInt(14))));
          }

          @Override
          public synchronized int available() {
            return random.nextInt(2);
          }
        });
  }

  @Test
  void decodesRepliesAtAnyFragmentation() throws Exception {
    Random random = new Random(1);
    List<String> values = new ArrayList<>();
    StringBuilder stream = new StringBuilder();
    for (int index = 0; index < 300; index++) {
      values.add("\r\n$".repeat(random.nextInt(1 << random.nextInt(17))));
      stream.append(encodeItem(values.get(index), index));
    }
    ReadableByteChannel channel = createChannel(stream.toString(), random);
    ReplyBuffer replies = new ReplyBuffer();
    for (String value : values) {
      RespReader reader = replies.pollReply();
      while (reader == null) {
        replies.readFrom(channel::read);
        reader = replies.pollReply();
      }
      reader.expectArray(4);
      assertThat(ReplyElements.readItem(reader).getValueAsString()).isEqualTo(value);
    }
  }

  @Test
  void refusesMalformedReplies() throws Exception {
    for (String text : List.of("HTTP/1.1 400\r\n", "$\n", "$x\r\n", "*99999999999\r\n", "\n")) {
      ReplyBuffer replies = new ReplyBuffer();
      replies.readFrom(Channels.newChannel(new ByteArrayInputStream(text.getBytes(UTF_8)))::read);
      assertThatThrownBy(replies::pollReply).isInstanceOf(ProtocolException.class);
    }
  }
}
