# K43: a recovering voter ran out of heap, and again at every start

**Found by** the model tester for storage. A rebooted voter with one link cut kept every write pending. With a heap of 512 MiB it exited after 472 MB of writes.

**Cause.** A voter tells a peer of a commit only if that peer has sent it the entry as pending. A recovering voter sends nothing, and with one link it never
sees W votes. The next start loaded all of these entries from the log.

**Fix.**
- `VotePublisher` also notifies voters that do not vote yet, as it does read replicas. The script now shows at most 25 pending entries.
- `LogRecovery` loads pending entries up to an eighth of the heap, oldest first. Recovered votes are logged first, so they are the ones kept. If more remain, it treats the log
  as damaged: the log is quarantined whole, and the node catches up from both peers. A directory that 9bc03b84 left stuck then served, with a digest equal to its peers'.

Stopping the streams at a limit was rejected: the vote that would complete an entry can lie behind the stop, in a stream that is itself stopped.

**Tests.** `ReplicaMemoryTest.recoveringVoterThatHearsOnePeerKeepsNoCommittedEntryPending`, `RecoveryTest.logWhosePendingEntriesExceedTheHeapKeepsTheOldestAndIsQuarantined`.

**Cost** (reasoned). One short record per write to a peer that is recovering.
