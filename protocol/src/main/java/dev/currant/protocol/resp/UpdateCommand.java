package dev.currant.protocol.resp;

import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update command without its key. Immutable.
 *
 * @param operands the arguments that follow the key
 * @param decoder reads the start of the reply, up to the version
 */
public record UpdateCommand<T extends @Nullable Object>(
    String name, List<byte[]> operands, Decoder<T> decoder) {
  /** Reads an update's result. */
  public interface Decoder<T extends @Nullable Object> {
    T readResult(RespReader reader) throws ProtocolException;
  }

  public boolean isIncrement() {
    return name.equals("CINCRBY");
  }

  public int getArgumentCount() {
    return (isNested() ? 4 : 2) + operands.size();
  }

  public long getOperandBytes() {
    return operands.stream().mapToLong(operand -> operand.length).sum();
  }

  public void encodeCommand(RespEncoder writer, byte[] key) {
    if (isNested()) {
      writer.writeBulk("CUPDATE");
      writer.writeBulkNumber(2L + operands.size());
    }
    writer.writeBulk(name);
    writer.writeBulk(key);
    operands.forEach(writer::writeBulk);
  }

  /** Valkey's commands take options and report a version only within {@code CUPDATE}. */
  private boolean isNested() {
    return !isIncrement() && !name.equals("CSET") && !name.equals("CDEL");
  }
}
