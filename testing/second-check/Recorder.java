import dev.currant.client.BulkWriter;
import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.Session;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Usage: Recorder RUN_DIRECTORY PROCESS_NAME INTERVAL_FACTOR. Sends requests until its standard
 * input has a byte, and writes them to PROCESS_NAME.tsv.
 */
final class Recorder {
  private interface Step {
    void runStep() throws InterruptedException;
  }

  private record NamedClient(String name, CurrantClient client) {}

  private static final List<String> REGIONS = List.of("a", "b", "c");

  private final Environment environment;
  private final Workload workload;
  private final List<Thread> threads = new ArrayList<>();
  private final List<NamedClient> clients = new ArrayList<>();

  private Recorder(Environment environment) {
    this.environment = environment;
    this.workload = new Workload(environment);
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, exception) -> {
          exception.printStackTrace();
          Runtime.getRuntime().halt(2);
        });
    Environment environment =
        new Environment(Path.of(arguments[0]), arguments[1], Integer.parseInt(arguments[2]));
    Recorder recorder = new Recorder(environment);
    recorder.startWorkers();
    System.out.println("started");
    Set<Environment.Node> knownNodes = new HashSet<>();
    while (System.in.available() == 0) {
      environment.listNodes().stream().filter(knownNodes::add).forEach(recorder::startPipelines);
      Environment.sleepMillis(300);
    }
    environment.isRunning = false;
    for (Thread thread : recorder.threads) {
      thread.join();
    }
    environment.output.close();
    System.exit(environment.output.checkError() ? 2 : 0);
  }

  private void startWorkers() {
    for (String region : REGIONS) {
      clients.add(connectClient(region, "default", /* hasNearCache= */ false));
      clients.add(connectClient(region, "catalog", /* hasNearCache= */ true));
    }
    NamedClient deniedClient = connectClient("b", "denied", /* hasNearCache= */ true);
    startBulkWriter(connectClient("a", "default", /* hasNearCache= */ false));
    startThread(
        700,
        () -> {
          NamedClient client = Environment.drawElement(clients);
          new AsyncBurst(environment, client.name(), client.client().createSession()).sendCalls();
        });
    startDeniedWorker(new JavaDriver(deniedClient.name(), "-", deniedClient.client()));
    for (NamedClient client : clients) {
      // Several threads share the client's default session.
      Driver sharedDriver =
          new JavaDriver(client.name(), "shared-" + environment.createId(), client.client());
      for (int index = 0; index < 2; index++) {
        startReader(sharedDriver);
        startWriter(sharedDriver);
        startWriter(createSessionDriver(client));
      }
      startReader(createSessionDriver(client));
    }
    for (String region : REGIONS) {
      for (RespDriver.Style style : RespDriver.Style.values()) {
        for (int index = 0; index < (style == RespDriver.Style.PLAIN ? 3 : 1); index++) {
          startReader(createRespDriver(region, "pages", style));
          startWriter(createRespDriver(region, "catalog", style));
        }
      }
      startDeniedWorker(createRespDriver(region, "denied", RespDriver.Style.PLAIN));
      startRoamingSession();
      startRoamingSession();
    }
    Driver readOnlyDriver = createRespDriver("c", "pages", RespDriver.Style.UNTAGGED);
    startThread(100, () -> workload.sendWrite(readOnlyDriver, "pages"));
  }

  private void startReader(Driver driver) {
    startThread(5, () -> workload.sendRead(driver));
  }

  private void startWriter(Driver driver) {
    String ownedField = environment.createId();
    startThread(5, () -> workload.sendWrite(driver, ownedField));
  }

  private void startDeniedWorker(Driver driver) {
    startThread(100, () -> workload.sendWrite(driver, "denied"));
  }

  private void startPipelines(Environment.Node node) {
    for (Pipeline.Style style : Pipeline.Style.values()) {
      startThread(1, () -> new Pipeline(environment, node, style).runConnection());
    }
  }

  /** Moves one session among all regions and kinds of client, by its token alone. */
  private void startRoamingSession() {
    String sessionId = environment.createId();
    List<RespDriver> respDrivers =
        REGIONS.stream()
            .map(
                each ->
                    new RespDriver(environment, each, "default", RespDriver.Style.TOKEN, sessionId))
            .toList();
    String[] token = {null};
    startThread(
        1,
        () -> {
          if (Environment.drawInteger(3) == 0) {
            RespDriver driver = Environment.drawElement(respDrivers);
            driver.token = token[0];
            sendRoamingRequests(driver);
            token[0] = driver.token;
          } else {
            NamedClient client = Environment.drawElement(clients);
            Session session = client.client().createSession();
            if (token[0] != null) {
              session.importToken(token[0]);
            }
            sendRoamingRequests(new JavaDriver(client.name(), sessionId, session));
            token[0] = session.exportToken();
          }
        });
  }

  private void sendRoamingRequests(Driver driver) {
    List<String> keys = List.of("reg:0", "reg:1", "reg:2");
    workload.readKeys(driver, keys, "0");
    for (int count = Environment.drawInteger(2) * Environment.drawInteger(30); count > 0; count--) {
      Environment.sleepMillis(5);
      if (!workload.readKeys(driver, keys, "fallback").getFirst().isSuccess()) {
        return;
      }
    }
    if (Environment.drawInteger(4) == 0) {
      workload.writeVersionedKey(driver, Environment.drawElement(keys));
    }
  }

  private void startBulkWriter(NamedClient client) {
    startThread(
        500,
        () -> {
          List<String> values = new ArrayList<>();
          Map<Long, String> errorCodes = new ConcurrentHashMap<>();
          long startNanos = System.nanoTime();
          try (BulkWriter writer =
              client
                  .client()
                  .createBulkWriter(
                      (rowIndex, key, value, error) ->
                          errorCodes.put(rowIndex, error.getCode().name()))) {
            while (values.size() < 100) {
              values.add(environment.createId());
              writer.writeRow(
                  ("once:" + values.getLast()).getBytes(StandardCharsets.UTF_8),
                  values.getLast().getBytes(StandardCharsets.UTF_8));
            }
          }
          for (int index = 0; index < values.size(); index++) {
            String value = values.get(index);
            Result result = Result.createFailure(errorCodes.getOrDefault((long) index, "OK"));
            environment.writeRecord(
                startNanos,
                System.nanoTime(),
                "bulk/a/default",
                "-",
                "write",
                "once:" + value,
                value,
                result,
                -1);
          }
        });
  }

  private Driver createSessionDriver(NamedClient client) {
    return new JavaDriver(client.name(), environment.createId(), client.client().createSession());
  }

  private Driver createRespDriver(String region, String user, RespDriver.Style style) {
    return new RespDriver(environment, region, user, style, environment.createId());
  }

  private NamedClient connectClient(String region, String user, boolean hasNearCache) {
    ClientConfig.Builder builder =
        ClientConfig.createBuilder()
            .setRegion(region)
            .setPassword(environment.readPassword(user))
            .setConnectTimeout(Duration.ofSeconds(30))
            .setNearCacheBytes(hasNearCache ? 16 << 20 : 0);
    if (!user.equals("default")) {
      builder.setUser(user);
    }
    environment.listNodes().stream()
        .filter(node -> node.region().equals(region))
        .forEach(node -> builder.addSeed("127.0.0.1:" + node.port()));
    String name = (hasNearCache ? "cache/" : "java/") + region + "/" + user;
    return new NamedClient(name, CurrantClient.connect(builder.build()));
  }

  private void startThread(long intervalMillis, Step step) {
    threads.add(
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    while (environment.isRunning) {
                      step.runStep();
                      Environment.sleepMillis(intervalMillis * environment.intervalFactor);
                    }
                  } catch (InterruptedException exception) {
                    throw new IllegalStateException(exception);
                  }
                }));
  }
}
