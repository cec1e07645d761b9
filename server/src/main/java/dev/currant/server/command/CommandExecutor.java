package dev.currant.server.command;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.SessionToken;
import dev.currant.server.config.Topology;
import dev.currant.server.io.AbandonmentDetector;
import dev.currant.server.io.CommandHandler;
import dev.currant.server.io.Connection;
import dev.currant.server.io.IoThread;
import dev.currant.server.io.PendingReply;
import dev.currant.server.replica.ReplicaInstance;
import dev.currant.server.request.BlockingTasks;
import dev.currant.server.request.Dispatcher;
import dev.currant.server.request.KeyOrder;
import dev.currant.server.request.LocalReplicaView;
import dev.currant.server.request.RequestSettings;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.CommandException;
import dev.currant.server.resp.ParsedCommands;
import dev.currant.server.resp.RespWriter;
import dev.currant.server.security.Credentials;
import dev.currant.server.security.User;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Executes the commands of all connections of one I/O thread, which owns it. */
public final class CommandExecutor {
  private final NodeServices services;
  private final ParsedCommands batch;
  private final Arguments arguments;
  private final RespWriter writer;
  private final Dispatcher dispatcher;
  private final SessionToken taggedToken;
  private final RequestSettings settings;
  private final KeyAnnouncer keyAnnouncer = new KeyAnnouncer();
  private final CommandRecorder recorder;
  private final KeyCommands keyCommands;
  private final ConnectionCommands connectionCommands;
  private final ClusterCommands clusterCommands;
  private final NodeCommands nodeCommands;
  private final DiagnosticCommands diagnosticCommands;

  /** By command index: the command, which for a tagged one is the command after the tag. */
  private final @Nullable CommandType[] types =
      new @Nullable CommandType[ParsedCommands.MAX_COMMAND_COUNT];

  private final boolean[] taggedFlags = new boolean[ParsedCommands.MAX_COMMAND_COUNT];
  private boolean draining;

  public CommandExecutor(NodeServices services, IoThread thread, SplittableRandom random) {
    this.services = services;
    batch = thread.getBatch();
    arguments = new Arguments(batch);
    writer = thread.getWriter();
    dispatcher =
        new Dispatcher(
            services.config(),
            thread,
            services.supervisor(),
            services.forwarder(),
            services.handbackFence(),
            random);
    Topology topology = services.config().getTopology();
    taggedToken = new SessionToken(topology.clusterId(), topology.regions().size());
    settings = new RequestSettings(taggedToken);
    recorder = new CommandRecorder(services.metrics(), arguments, writer, dispatcher, random);
    BlockingTasks blockingTasks = new BlockingTasks(services.workers(), thread.getEventLoop());
    keyCommands =
        new KeyCommands(
            arguments,
            writer,
            settings,
            dispatcher,
            blockingTasks,
            services.redirector(),
            () -> services.config().getTopology());
    connectionCommands = new ConnectionCommands(arguments, writer, services.credentialStore());
    clusterCommands = new ClusterCommands(arguments, writer, services, thread.getEventLoop());
    diagnosticCommands = new DiagnosticCommands(arguments, services, blockingTasks);
    nodeCommands = new NodeCommands(arguments, writer, services, blockingTasks);
  }

  public CommandHandler createHandler(Connection connection) {
    if (services.credentials().clientPasswords() == null) {
      connection.getAuthentication().setUser(User.UNRESTRICTED, null);
    }
    SessionToken token = taggedToken.copyToken();
    token.clearClocks();
    long id = services.resources().lastConnectionId.incrementAndGet();
    return new ClientSession(
        id,
        connection,
        token,
        new KeyOrder(dispatcher, connection.getAbandonmentDetector()),
        new ClientActivity(services.clock(), services.metrics().slowLog),
        new ClientClock(dispatcher.createClientClockId()),
        this);
  }

  Credentials getCredentials() {
    return services.credentials();
  }

  /** The view may be an earlier task's, which is harmless: a closed cache stays mapped. */
  void announceInput(byte[] buffer, int start, int end) {
    LocalReplicaView replica = dispatcher.shard.getServingView();
    if (replica != null) {
      keyAnnouncer.announceKey(buffer, start, end, replica.prefetcher());
    }
  }

  void prefetchAnnouncedRows() {
    LocalReplicaView replica = dispatcher.shard.getServingView();
    if (replica != null) {
      replica.prefetcher().prefetchRows();
    }
  }

  void beginInput(ClientSession session, long nowNanos) {
    settings.arrivalNanos = nowNanos;
    session.activity.lastInputNanos = nowNanos;
    settings.options.clientId = session.id;
    settings.stallCount = session.connection.getStalledInput().getDrainedStallCount();
    draining = services.draining().getAsBoolean();
    dispatcher.beginPipeline(nowNanos);
    if (!session.connection.hasDelayedInput(nowNanos)) {
      session.staleEstimateMark = dispatcher.shard.getStaleEstimateMark();
    }
  }

  /** Identifies the commands, and prefetches the rows of the single-key reads together. */
  void prepareBatch() {
    keyCommands.beginPipeline();
    if (batch.getCommandCount() > 1) {
      identifyCommands(dispatcher.shard.getServingView());
      prefetchAnnouncedRows();
    } else {
      identifyCommands(null);
    }
  }

  boolean isDiskSlow() {
    ReplicaInstance instance = services.supervisor().getInstance();
    return instance != null && instance.replica().isDiskSlow();
  }

  private void identifyCommands(@Nullable LocalReplicaView replica) {
    for (int index = 0; index < batch.getCommandCount(); index++) {
      batch.selectCommand(index, arguments);
      CommandType type = findType();
      taggedFlags[index] = type == CommandType.TAG && arguments.getCount() >= 2;
      if (taggedFlags[index]) {
        arguments.dropArguments(2);
        type = findType();
      }
      types[index] = type;
      if (replica != null
          && (type == CommandType.GET || type == CommandType.CGET)
          && arguments.getCount() > 1) {
        replica
            .prefetcher()
            .addKey(arguments.getBuffer(), arguments.getOffset(1), arguments.getLength(1));
      }
    }
  }

  void executeCommand(ClientSession session, int commandIndex) {
    batch.selectCommand(commandIndex, arguments);
    boolean tagged = taggedFlags[commandIndex];
    int start = writer.getSize();
    if (tagged) {
      writer.writeArrayHeader(2);
      writer.writeBulk(arguments, 1);
      arguments.dropArguments(2);
      taggedToken.clearClocks();
    }
    settings.tagged = tagged;
    settings.token = tagged ? taggedToken : session.token;
    settings.resetOptions();
    session.activity.countCommand(types[commandIndex]);
    int bodyStart = writer.getSize();
    PendingReply pendingReply = null;
    ErrorCode errorCode = null;
    try {
      Permissions.requireRole(session.getUser(), types[commandIndex]);
      pendingReply = runCommand(session, validateCommand(session, types[commandIndex]));
    } catch (CommandException exception) {
      writer.truncateBytes(bodyStart);
      errorCode = exception.getCode();
      writer.writeError(errorCode, exception.getDetail());
      connectionCommands.observeRefusal(session, types[commandIndex]);
    }
    if (!tagged) {
      session.agedClock.recordCommand(settings, pendingReply);
    }
    recorder.recordCommand(
        session,
        types[commandIndex],
        tagged,
        pendingReply,
        errorCode,
        bodyStart,
        writer.getSize() - start);
    boolean hasImport = !tagged && settings.explicitToken;
    boolean isRefused = errorCode != null;
    if (pendingReply == null) {
      session.connection.getReplies().addReply(start, tagged);
    } else {
      isRefused = !session.connection.getReplies().addPendingReply(start, tagged, pendingReply);
    }
    if (hasImport) {
      session.getImportedTokens().endCommand(isRefused, pendingReply);
    }
  }

  private @Nullable CommandType findType() {
    return arguments.getCount() == 0 ? null : CommandType.NAMES.findConstant(arguments, 0);
  }

  private CommandType validateCommand(ClientSession session, @Nullable CommandType type) {
    CommandException rejection = batch.getRejection();
    if (rejection != null) {
      throw rejection;
    }
    if (type == null) {
      throw arguments.getCount() == 0
          ? CommandType.TAG.createArityError()
          : UnsupportedCommands.createCommandError(arguments);
    }
    if (!type.acceptsArgumentCount(arguments.getCount())) {
      throw type.createArityError();
    }
    if (session.getUser().keys() != null) {
      Permissions.requireKeys(session.getUser(), type, arguments);
    }
    if (type == CommandType.UPDATEGROUP || type == CommandType.CANCELWRITE) {
      Permissions.requireNodeLogin(type, session.connection.getAuthentication().getLogin());
    }
    if (type.access == CommandType.Access.WRITE
        && (draining || session.redirectQuota.hasRedirected())) {
      keyCommands.observeRefusedWrite(session, type);
      throw new CommandException(ErrorCode.UNAVAILABLE, "the node is shutting down");
    }
    if (type.access == CommandType.Access.WRITE
        && !settings.tagged
        && session.connection.getAbandonmentDetector().isInputDelayed()) {
      throw new CommandException(ErrorCode.UNAVAILABLE, AbandonmentDetector.DELAYED_WRITE_MESSAGE);
    }
    return type;
  }

  private @Nullable PendingReply runCommand(ClientSession session, CommandType type) {
    session.refusedModes.checkCommand(type);
    return switch (type.access) {
      case READ -> keyCommands.executeRead(session, type);
      case WRITE -> keyCommands.createWrite(session, type);
      case NONE -> runKeylessCommand(session, type);
    };
  }

  private @Nullable PendingReply runKeylessCommand(ClientSession session, CommandType type) {
    switch (type) {
      case TAG -> throw new CommandException("TAG cannot be nested");
      case CANCELWRITE -> {
        session.keyOrder.cancelWrite(arguments.parseInteger(1, "WRITEID", 1, Long.MAX_VALUE));
        writer.writeStatus("OK");
      }
      case PING -> nodeCommands.executePing();
      case HEALTH -> {
        session.connection.recordHealthProbe();
        nodeCommands.executeHealth(session, settings.tagged);
      }
      case CONFIG -> nodeCommands.executeConfig();
      case TIME -> nodeCommands.executeTime();
      case ROLE -> nodeCommands.executeRole();
      case FEATURELEVEL -> FeatureLevelCommand.executeCommand(arguments, services, writer);
      case CLUSTER -> {
        return clusterCommands.executeCluster(session);
      }
      case TOPOLOGY -> clusterCommands.executeTopology();
      case INFO, DIGEST, FORCERECOVERY, INITSHARD, MERGETOPOLOGY -> {
        return nodeCommands.createRequest(session, type);
      }
      case SLOWLOG -> {
        return diagnosticCommands.createSlowLogRequest(session);
      }
      case CLIENT -> {
        if (arguments.matchesName(1, "LIST")) {
          return diagnosticCommands.createClientListRequest(session);
        }
        connectionCommands.executeCommand(session, type);
      }
      case COMMAND -> new CommandCatalog(arguments, writer).describeCommands();
      default -> connectionCommands.executeCommand(session, type);
    }
    return null;
  }
}
