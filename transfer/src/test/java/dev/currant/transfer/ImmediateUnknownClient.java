package dev.currant.transfer;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.protocol.ErrorCode;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;

/**
 * The real client reports {@code UNKNOWN} only after the write's expiry, 10 s later. So {@link
 * MockNode} replies {@code ERR} with {@link #DETAIL}, and this wrapper changes the code.
 */
final class ImmediateUnknownClient {
  static final String DETAIL = "injected unknown outcome";

  private ImmediateUnknownClient() {}

  static CurrantClient connectClient(String address) {
    CurrantClient client = CurrantClient.connect(address);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("createBulkWriter")) {
            BulkWriter.FailureListener listener = (BulkWriter.FailureListener) arguments[0];
            return client.createBulkWriter(
                (rowIndex, key, value, error) ->
                    listener.handleFailure(rowIndex, key, value, convertError(error)));
          }
          try {
            Object result = method.invoke(client, arguments);
            return result instanceof CompletableFuture<?> future
                ? future.exceptionally(
                    error -> {
                      throw convertError((CurrantException) error);
                    })
                : result;
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        };
    return (CurrantClient)
        Proxy.newProxyInstance(
            CurrantClient.class.getClassLoader(), new Class<?>[] {CurrantClient.class}, handler);
  }

  private static CurrantException convertError(CurrantException error) {
    return error.getMessage().contains(DETAIL)
        ? CurrantException.createForCode(ErrorCode.UNKNOWN, DETAIL)
        : error;
  }
}
