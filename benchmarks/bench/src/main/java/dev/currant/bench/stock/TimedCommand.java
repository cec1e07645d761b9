package dev.currant.bench.stock;

import dev.currant.bench.stages.ReadTimer;
import io.lettuce.core.KeyValue;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.KeyValueListOutput;
import io.lettuce.core.output.ValueOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** The arguments of one sampled read, which time its encoding and decoding on Lettuce's thread. */
final class TimedCommand extends CommandArgs<byte[], byte[]> {
  private final ReadTimer timer;
  private final String nodeId;
  private long encodeNanos;

  TimedCommand(ReadTimer timer, String nodeId) {
    super(ByteArrayCodec.INSTANCE);
    this.timer = timer;
    this.nodeId = nodeId;
  }

  CompletionStage<byte[]> sendGet(RedisAsyncCommands<byte[], byte[]> connection, byte[] key) {
    return connection.dispatch(
        CommandType.GET,
        new ValueOutput<>(ByteArrayCodec.INSTANCE) {
          @Override
          public void complete(int depth) {
            recordElement(depth);
          }
        },
        addKey(key));
  }

  CompletionStage<List<KeyValue<byte[], byte[]>>> sendMultiGet(
      RedisAsyncCommands<byte[], byte[]> connection, byte[][] keys) {
    return connection.dispatch(
        CommandType.MGET,
        new KeyValueListOutput<>(ByteArrayCodec.INSTANCE, List.of(keys)) {
          @Override
          public void complete(int depth) {
            recordElement(depth);
          }
        },
        addKeys(keys));
  }

  @Override
  public void encode(ByteBuf buffer) {
    encodeNanos = System.nanoTime();
    super.encode(buffer);
  }

  private void recordElement(int depth) {
    if (depth == 0) {
      timer.recordCommand(nodeId, encodeNanos, System.nanoTime());
    }
  }
}
