package dev.currant.simulation.node;

import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Generation;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import java.util.function.Consumer;

/**
 * The simulated TCP connection of one fetch. Replies run on the fetching process's catch-up thread.
 */
final class DonorConnection implements CatchUpSource.Fetch {
  static final long STEP_TIMEOUT_NANOS = Durations.SECOND;
  private static final long RETRANSMIT_NANOS = 200 * Durations.MILLISECOND;

  private final Shard shard;
  private final SimulationContext context;
  private final Node node;
  private final NodeProcess process;
  private final Node donor;
  private final Consumer<String> failureListener;
  private long replyCount;
  private boolean ended;

  DonorConnection(
      Shard shard, Node node, NodeProcess process, Node donor, Consumer<String> failureListener) {
    this.shard = shard;
    this.context = shard.getContext();
    this.node = node;
    this.process = process;
    this.donor = donor;
    this.failureListener = failureListener;
  }

  @Override
  public void cancelFetch() {
    context
        .events()
        .scheduleAfter(context.drawUpTo(STEP_TIMEOUT_NANOS / 20), this::closeConnection);
  }

  void closeConnection() {
    ended = true;
  }

  void executeTask(Runnable task) {
    process.getCatchUpThread().execute(task);
  }

  /** Runs {@code donorAction} on the donor, which must then call {@link #sendReply}. */
  void callDonor(Consumer<NodeProcess> donorAction) {
    long earlierReplyCount = replyCount;
    Runnable timeoutCheck =
        () -> {
          if (replyCount == earlierReplyCount) {
            failFetch("the donor did not reply in time");
          }
        };
    context.events().scheduleAfter(STEP_TIMEOUT_NANOS, () -> executeTask(timeoutCheck));
    transmitMessage(
        node,
        donor,
        () -> {
          NodeProcess donorProcess = donor.getProcess();
          if (donorProcess == null || isDonorOfAnotherIdentity()) {
            transmitMessage(donor, node, () -> executeTask(() -> failFetch("connection refused")));
          } else {
            donorProcess.getCatchUpThread().execute(() -> donorAction.accept(donorProcess));
          }
        });
  }

  /** Runs {@code receiver} once the reply arrives, unless the fetch has ended. */
  void sendReply(Runnable receiver) {
    Runnable receipt =
        () -> {
          replyCount++;
          if (isActive()) {
            receiver.run();
          }
        };
    transmitMessage(donor, node, () -> executeTask(receipt));
  }

  void continueUnlessFailed(Runnable continuation) {
    if (context.drawBoolean(shard.getScenario().fetchFailureProbability)
        && context.getNowNanos() < shard.getScenario().getFaultsEndNanos()) {
      failFetch("the connection was reset");
    } else if (isActive()) {
      continuation.run();
    }
  }

  void failFetch(String reason) {
    if (isActive()) {
      ended = true;
      node.logEvent("fetch from " + donor + " failed: " + reason);
      failureListener.accept(reason);
    }
  }

  private boolean isDonorOfAnotherIdentity() {
    Generation generation = donor.getDisk().getPurgeState().generation();
    return shard.getNodes().contains(donor)
        && generation.hasIdentity()
        && generation.identity() != node.getDisk().getPurgeState().generation().identity();
  }

  private void transmitMessage(Node sender, Node receiver, Runnable arrival) {
    if (!isActive()) {
      return;
    }
    if (shard.getNetwork().isConnected(sender.getIndex(), receiver.getIndex())) {
      long delayNanos = shard.getNetwork().drawDelayNanos(sender.getIndex(), receiver.getIndex());
      context.events().scheduleAfter(delayNanos, arrival);
    } else {
      context
          .events()
          .scheduleAfter(RETRANSMIT_NANOS, () -> transmitMessage(sender, receiver, arrival));
    }
  }

  private boolean isActive() {
    return !ended && !process.getScheduler().isKilled();
  }
}
