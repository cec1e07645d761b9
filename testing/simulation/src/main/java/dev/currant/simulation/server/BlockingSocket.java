package dev.currant.simulation.server;

import dev.currant.simulation.tcp.TcpSocket;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** The streams of a {@link TcpSocket}, for the body of a {@link Coroutine}. */
final class BlockingSocket extends Socket {
  private final TcpSocket socket;
  private final Coroutine coroutine;
  private final long timeoutNanos;

  BlockingSocket(TcpSocket socket, Coroutine coroutine, long timeoutNanos) {
    this.socket = socket;
    this.coroutine = coroutine;
    this.timeoutNanos = timeoutNanos;
    socket.setListener(coroutine::signalChange);
  }

  @Override
  public InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        awaitReadiness(socket::isReadable);
        return socket.read(ByteBuffer.wrap(target, offset, length));
      }
    };
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        for (ByteBuffer bytes = ByteBuffer.wrap(source, offset, length); bytes.hasRemaining(); ) {
          awaitReadiness(socket::isWritable);
          socket.write(bytes);
        }
      }
    };
  }

  @Override
  public void close() {
    socket.close();
  }

  private void awaitReadiness(BooleanSupplier condition) throws SocketTimeoutException {
    if (!coroutine.awaitCondition(condition, timeoutNanos)) {
      throw new SocketTimeoutException("the socket was not ready within " + timeoutNanos + " ns");
    }
  }
}
