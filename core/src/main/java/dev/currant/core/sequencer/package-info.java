/**
 * Atomic updates. One voter, the <em>sequencer</em>, runs a round of Paxos for each batch of a
 * key's updates, with a version as the ballot. Updates are linearizable with any clocks and any
 * number of sequencers; {@code VoterRules} is the acceptor's side.
 *
 * <ol>
 *   <li>The voter that gets a group of updates sends an <em>attempt</em> to the sequencer ({@code
 *       UpdateCoordinator}, {@code SequencerSelector}).
 *   <li>A key's attempts get a version as a write does. The sequencer then waits until the live
 *       voters have sent their lower writes, which spares those an {@code UNKNOWN}.
 *   <li>If all voters have, attempts that change nothing are answered from a quorum read ({@code
 *       UnchangedRowReader}). So is an outdated {@code IFVERSION}, without a version or a wait.
 *   <li>Otherwise it reserves the key for that version at W voters ({@code Sequencer}).
 *   <li>It checks that the forwarding voters still await their attempts ({@code ConfirmationRule}).
 *   <li>It evaluates the batch once, on the highest lower entry, and replicates the result ({@code
 *       BatchEvaluator}). All replies wait for its acknowledgement ({@code ResultReplies}).
 * </ol>
 *
 * <p>A retry follows the receipts of the results from its base back to its first attempt, and so
 * applies at most once ({@code ReceiptTable}).
 */
package dev.currant.core.sequencer;
