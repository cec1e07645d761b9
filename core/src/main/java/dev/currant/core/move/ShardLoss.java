package dev.currant.core.move;

import dev.currant.core.spi.Generation;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** A shard's erasure or forced recovery, named by the generation that it began. */
public record ShardLoss(int shardIndex, Generation generation) {
  /** Returns the shard's last loss, or an empty list if it never had one. */
  public static List<ShardLoss> listLastLoss(int shardIndex, Generation generation) {
    return generation.getLossClock() == 0
        ? List.of()
        : List.of(new ShardLoss(shardIndex, generation));
  }

  /** Returns the form in a reply to {@code GENERATION LOSSES}. */
  public String formatText() {
    return shardIndex + ":" + generation.formatText();
  }

  static void encodeList(List<ShardLoss> losses, DataOutput output) throws IOException {
    output.writeInt(losses.size());
    for (ShardLoss loss : losses) {
      output.writeInt(loss.shardIndex);
      output.write(loss.generation.encodeTo(ByteBuffer.allocate(Generation.ENCODED_BYTES)).array());
    }
  }

  static List<ShardLoss> decodeList(ByteBuffer input) {
    int lossCount = input.getInt();
    return Stream.generate(() -> new ShardLoss(input.getInt(), Generation.decodeFrom(input)))
        .limit(lossCount)
        .toList();
  }
}
