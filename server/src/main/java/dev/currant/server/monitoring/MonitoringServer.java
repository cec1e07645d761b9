package dev.currant.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.currant.server.command.InfoReport;
import dev.currant.server.command.NodeServices;
import dev.currant.server.io.IoThread;
import dev.currant.server.replica.ReplicaProvider;
import dev.currant.server.security.User;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Serves {@code /metrics}, {@code /health}, {@code /ready} and {@code /ping} on threads of its own.
 * Thread-safe.
 */
public final class MonitoringServer implements AutoCloseable {
  private static final long THREAD_TIMEOUT_SECONDS = 2;

  /** The JDK's server has no limits by default, and takes them only as system properties. */
  private static final Map<String, String> SERVER_LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections",
          "64",
          "sun.net.httpserver.maxReqTime",
          "10",
          "sun.net.httpserver.maxRspTime",
          "10",
          "sun.net.httpserver.maxReqHeaderSize",
          "16384");

  private final NodeServices services;
  private final List<IoThread> ioThreads;
  private final PrometheusRegistry jvmMetrics = new PrometheusRegistry();
  private final HttpServer server;

  /** Starts to listen. */
  public MonitoringServer(
      InetSocketAddress address, NodeServices services, List<IoThread> ioThreads)
      throws IOException {
    this.services = services;
    this.ioThreads = ioThreads;
    ProcessMetrics.builder().register(jvmMetrics);
    JvmMemoryMetrics.builder().register(jvmMetrics);
    JvmGarbageCollectorMetrics.builder().register(jvmMetrics);
    SERVER_LIMITS.forEach(System.getProperties()::putIfAbsent);
    try {
      server = HttpServer.create(address, 0, "/", this::handleRequest);
    } catch (BindException exception) {
      throw new IOException(
          "cannot listen on %s for metrics_port: %s".formatted(address, exception.getMessage()),
          exception);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        routeRequest(exchange);
      } catch (ExecutionException | TimeoutException | RejectedExecutionException exception) {
        sendText(
            exchange, HttpURLConnection.HTTP_UNAVAILABLE, "a thread of the node does not respond");
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void routeRequest(HttpExchange exchange)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    switch (String.valueOf(exchange.getRequestURI().getPath())) {
      case "/metrics" -> sendMetrics(exchange, fetchInfo());
      case "/health" -> {
        awaitThreads();
        sendText(exchange, HttpURLConnection.HTTP_OK, "healthy");
      }
      case "/ready" ->
          sendReadiness(
              exchange,
              services.isPreferred()
                  && !services.reconnectWait().isWaiting(services.clock().getMonotonicNanos()));
      case "/ping" -> sendReadiness(exchange, services.findLoadingReason() == null);
      default ->
          sendText(
              exchange,
              HttpURLConnection.HTTP_NOT_FOUND,
              "the paths are /metrics, /health, /ready and /ping");
    }
  }

  /** The reason can contain paths and addresses, so only PING tells it. */
  private static void sendReadiness(HttpExchange exchange, boolean isReady) throws IOException {
    sendText(
        exchange,
        isReady ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
        isReady ? "ready" : "not ready");
  }

  private Map<String, String> fetchInfo()
      throws InterruptedException, ExecutionException, TimeoutException {
    ReplicaProvider supervisor = services.supervisor();
    Map<String, String> status =
        CompletableFuture.supplyAsync(supervisor::describeStatus, supervisor.getReplicaThread())
            .get(THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return new InfoReport(services, status, User.UNAUTHENTICATED).getFields();
  }

  private void sendMetrics(HttpExchange exchange, Map<String, String> info) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(body, NodeCollector.collectMetrics(services, info));
    writer.write(body, jvmMetrics.scrape());
    sendResponse(exchange, HttpURLConnection.HTTP_OK, writer.getContentType(), body.toByteArray());
  }

  private void awaitThreads() throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture.allOf(
            Stream.concat(
                    Stream.of(services.supervisor().getReplicaThread()),
                    ioThreads.stream().map(IoThread::getEventLoop))
                .map(executor -> CompletableFuture.runAsync(() -> {}, executor))
                .toArray(CompletableFuture<?>[]::new))
        .get(THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static void sendText(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    sendResponse(exchange, statusCode, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
  }

  private static void sendResponse(
      HttpExchange exchange, int statusCode, String contentType, byte[] body) throws IOException {
    boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.sendResponseHeaders(statusCode, hasBody ? body.length : -1);
    if (hasBody) {
      exchange.getResponseBody().write(body);
    }
  }
}
