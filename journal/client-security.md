# Client TLS and roles

## Problem

Clients sent their password and data in plaintext, and the one password permitted `FORCERECOVERY`. Stock clients had to keep working,
and so had the released two-file secrets directories.

## Certificates

Stock clients need an ordinary X.509 chain with a matching host name, so the peers' HMAC certificates could not serve. Only the last
option was built.

| Option | Why not |
| --- | --- |
| One self-signed certificate that lists all hosts | Replacing a node at a new address would need a new file on every client. |
| An offline CA, and one leaf per node | The best isolation, but `cluster secrets` would need the hosts, and every replacement an issuing step. `tls_certificate_file` offers it to those who have a CA. |
| A CA key derived from the cluster secret | One file fewer, but it depends on how the JDK's generator consumes its random source. |
| **`ca.key` on every node, which issues its own leaf at start** | Chosen. A node already holds the cluster secret, so the key adds no power over this cluster. |

The leaf copies the CA's validity, so a node with a wrong clock still issues a valid one.

## One port

Forwarding nodes already spoke TLS on the client port, and a finished handshake authenticated them. With client TLS that rule would
have admitted everyone. The ClientHello now selects the handshake by the ALPN name that forwarding nodes have always sent, so old and
new nodes interoperate, and only that handshake grants a role. A test offers the name without the secret and is refused.

## Roles

The password selects the role, without user names: every client can send `AUTH password`, and the Java client needed no new option.
Without an admin password the client password keeps every permission, which is what keeps old directories working.

## The Java client

It has no dependencies and its own selector loop, so `TlsChannel` wraps an `SSLEngine`. A write accepts at most one record beyond what
the socket took. Requests therefore stay in the queue where they can still move to another replica, and bytes once encrypted count as
sent, so that a write's outcome errs toward `UNKNOWN`. Handshakes run on the I/O thread; their effect on other shards' latency was not
measured. The end-to-end tests also passed with `jdk.tls.keyLimits` lowered to 64 KiB, which forces key updates.

## Cost

`benchmarks/client-tls.sh` at 0756280, on cores 22-31 of 32 vCPUs of AMD EPYC, which other work oversubscribed (load average 25 to 45).
Reads per CPU-second of node a0's whole process, one I/O thread, 200-byte values; plaintext and TLS alternate on one cluster.

| Load | Plaintext | TLS | Change |
| --- | --- | --- | --- |
| `redis-benchmark`, no pipeline | 31,060; 40,420; 45,684 | 19,762; 26,996; 31,363 | -36%, -33%, -31% |
| `redis-benchmark`, pipeline of 32 | 392,200; 638,209; 700,388 | 318,641; 497,448; 584,776 | -19%, -22%, -17% |
| Java client, standard mix, 34,000 reads/s at the node | 60,624; 73,967; 82,829 | 61,113; 58,704; 66,572 | +1%, -21%, -20% |

The first 7 s of TLS were far worse (13,341 against 42,415; 219,728 against 546,142): the warm-up does not exercise client TLS.
In a profile at a pipeline of 32, `SSLEngine` took 14% of the I/O thread, 11 points of it in AES-GCM, and sending took 43%. A native
TLS library could save at most those 14%, and was not tried.

The commit "Warm up client TLS on in-memory connections" tried to remove the slow start, and the next one removes it. Over a fresh
node's first 400,000 pipelined TLS reads (load average 70), p99 was 22.9, 13.6 and 6.6 ms without it and 8.6, 14.3 and 3.1 ms with it;
the maximum stayed above 100 ms, and each start took 2 to 5 s longer. Quiet cores might show a clear gain.

## Review of the datagram handshake

Read by a model that had not written it, against nonce reuse, replay across restarts, reflection, session eviction, amplification and
key separation. It found no defect. `SecureLinkFuzzTest` now checks those properties on random schedules in both directions; 6,000
schedules passed. One limit was undocumented: a memory snapshot that is resumed twice repeats nonces.

## Fuzzing

Seeded mutation of valid input, not Jazzer: it is repeatable and needs no agent, at the price of no coverage feedback. The peer-packet
fuzzer hung at its third seed. A peer's round trip had no bounds, and with a corrupt time field the retry timer of a quorum read
rescheduled itself forever. Only a holder of the cluster secret could send that. The round trip is now clamped. Twenty times the default
number of cases then passed for every target.

## Independent review

Reading the role checks, the handshake selection and the HTTP endpoint found no way past a role and no leak under the defaults.
`MERGETOPOLOGY` was missing from the role test, and is now in it. A cluster without `admin_password_file` gives that command, which can
retire any node for good, to every writer.

## A forgotten `--ca-file` exposed the password

With `CURRANT_PASSWORD` set and no CA, every client sent `AUTH` in plaintext, and only then heard that the node requires TLS. The tests
checked that error, on loopback, and never what had crossed the wire before it. The simulation has no sockets, and the promise check
judges only replies.

| Option | Verdict |
| --- | --- |
| Ask first whether the node requires TLS | Anyone on the path can answer no. |
| Warn | The password is already lost. |
| **Refuse before connecting, unless the address is loopback or the user allows it** | Chosen. It breaks clients of clusters without TLS, which need one option. |

The check uses the resolved address that is then connected to, for seeds and for every node that a topology names. The YCSB binding had
no way to use TLS at all, and got one.

## Host names with an underscore

Docker Compose makes such names, and DNS resolves them. The JDK's `HostnameChecker` builds an `SNIHostName` before it compares, which
rejects them. Refusing them in the topology would have stopped clusters that work today without client TLS. For these names alone, the
handshake checks the chain, and `TlsTrust` requires an equal DNS name in the certificate before any data is sent. Its test showed a second
defect: on a non-blocking connection, a rejected certificate was reported as "the node closed the connection". A real node showed a third: `cluster status` uses BoringSSL, which sent the name as SNI, and the node's JDK ended the handshake.

## Figures up to release 72d2396

Reads per CPU-second of one node's process, in three alternating runs of `benchmarks/client-tls.sh /dev/shm/tls 7400`. They ran on
10 of 32 vCPUs of AMD EPYC that other work oversubscribed, so compare within a row only.

| Load, 200-byte values | Plaintext | TLS | Change per run |
| --- | --- | --- | --- |
| `redis-benchmark`, no pipeline | 31,000-46,000 | 20,000-31,000 | -36%, -33%, -31% |
| `redis-benchmark`, pipeline of 32 | 392,000-700,000 | 319,000-585,000 | -19%, -22%, -17% |
| Java client, standard mix | 61,000-83,000 | 59,000-67,000 | +1%, -21%, -20% |

In the first seconds of TLS after a start, before it is compiled, the change was -60% to -69%.
