package dev.currant.core.move;

import dev.currant.core.spi.Entry;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The value of a control row. A shard has one register of each kind. It keeps the highest value,
 * not the highest version, so any voter may repeat a step at any time.
 */
public sealed interface ControlValue permits ControlValue.Promise, MoveState {
  /** The first phase of Paxos: no proposal with a lower ballot is chosen afterwards. */
  record Promise(long ballot) implements ControlValue {}

  default byte[] encodeValue() {
    return Encoder.encodeValue(
        this,
        (value, output) -> {
          output.writeBoolean(value instanceof MoveState);
          switch (value) {
            case Promise promise -> output.writeLong(promise.ballot());
            case MoveState state -> state.encodeTo(output);
          }
        });
  }

  static ControlValue decodeRow(Entry row) {
    ByteBuffer input = ByteBuffer.wrap(Objects.requireNonNull(row.getValue()));
    return input.get() != 0 ? MoveState.decodeFrom(input) : new Promise(input.getLong());
  }
}
