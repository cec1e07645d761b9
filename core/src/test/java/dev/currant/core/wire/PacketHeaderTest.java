package dev.currant.core.wire;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class PacketHeaderTest {
  @Test
  void clockThatCouldOverflowIsRejected() {
    PacketHeader header = new PacketHeader(3);
    header.clock = Long.MAX_VALUE;
    ByteBuffer buffer = ByteBuffer.allocate(256);
    header.encodeTo(buffer);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> header.decodeFrom(buffer.flip(), 0))
        .withMessageContaining("clock");
  }
}
