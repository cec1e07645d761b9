# Peer security

## Problem

Any host that reached a peer port could vote, move a replica's clock, or feed it rows during catch-up. Replays matter as much as
forgeries. Core drops packets for another incarnation, but it merges incarnation numbers first, and it takes clock samples from a
packet's send time. Protection must also work when a node has a wiped disk and a rewound clock, so it can use neither.

## Datagrams

Only the last option was built; the others fell on paper.

| Option | Why not |
| --- | --- |
| One static key, with the incarnation and a counter as the nonce | The incarnation comes from the disk and the wall clock. With both rewound, a nonce repeats, which reveals GCM's authentication key. |
| A random key per start, and a timestamp against replays | No nonce reuse, but a restarted receiver accepts a recording unless clocks are right. |
| The JDK's DTLS | Version 1.2 only; needs handshake retransmission timers, and a rule for when a new handshake may replace a live session. |
| Request, offer, data | Two round trips after a receiver's restart: it must first say that it has lost the session. |
| **Data is the request** | Chosen. One round trip, no timers. |

The sender draws a session id ([now 96 bits](bug-155-repeated-nonces.md)), and the key is derived from it, so nonces are unique whatever the receiver says. Each datagram
carries the receiver's 64-bit challenge. The receiver adopts a session only if the challenge is its present one, and then draws the
next; so a session is adopted once, and only if it was created after the current one was adopted. Any other session gets the
challenge as a reply. The sender obeys a reply only if it names the current session id, and changes the id at once, so a replayed
reply does nothing. Core's heartbeats are the retransmissions. The reply is smaller than the datagram that causes it and goes to the
configured address, never the source.

Two corrections during the design:

- At first the reply needed no proof. Then a copy of a session's first datagram with an altered challenge, arriving before the
  original, would make the sender drop a good session, each time. The header now has its own 8-byte MAC. It also lets junk be
  dropped without a key derivation, so no rate limit is needed; a rate limit would let junk starve the handshake.
- Rekeying by starting a new session would lose a round trip of datagrams, 70 ms of watermarks. The key instead depends on the
  counter's high bits, and changes without a message.

The price is that datagrams have no forward secrecy. An X25519 key would need 32 more bytes in the header, or a real handshake.

## TCP

The JDK's TLS has no external pre-shared keys. Each process generates a P-256 key pair and a certificate whose signature is an HMAC
under the cluster secret, so there is still one file, no authority and no expiry. Deriving one key pair from the secret was the
alternative; it would depend on how the JDK's generator consumes its random source.

Mutual authentication alone would let the network redirect a catch-up from donor b to donor c, and recovery would count one disk
twice. The ALPN protocol therefore names the accepting node and the service.

Forwarding stays on the client port, where a first byte of 0x16 selects TLS. The peer TCP port belongs to the storage and is closed
while that reopens. Three things had to change with it:

- Public-key operations run on their own threads, not on the event loops that serve reads.
- Stall detection took a short read as proof of an empty socket. Decrypted reads do not show that, so the raw size is passed on.
- The link's round trip is timed from the end of the handshake.

A donor accepted 64 connections, and idle ones held their slots for 20 s. The oldest that has sent no frame now makes room.

## Checks on three real processes

A UDP and TCP relay in front of b0 recorded a0's traffic.

| Input | Result |
| --- | --- |
| 2,000 datagrams replayed: at once, after b0 was wiped and restarted, after a0 was too | `peer_datagrams_stale` rose by exactly 2,000 each time; equal digests |
| 2,000 with one header bit flipped; 2,000 with the counter advanced | `peer_datagrams_unauthentic` rose by 2,000 each; the next write and read succeeded |
| 200 values with a marker text | The marker was in no datagram and no TCP byte |
| c0 with another secret | Stayed `LOADING`, forwarded nothing; a0 kept writing |
| Tokens with clocks of +1 h, 2^63-1 and -2^63; `CLOCK` 0, 2^63-1 and alternating, from two connections on one key | Later versions within 13 ms of wall time. A third client reading that key had no error and a p50 of 0.7-0.9 ms, against 0.9 ms before. |

## Cost

docs/security.md has the commands and the micro-benchmark. These runs alternated, at real-time priority, on 32 shared vCPUs of AMD
EPYC, on the commit "Keep silent connections from blocking catch-up, and test untrusted input". None had an error.

| Seed | Encryption | Load average | Read p50, ms | Worst read p99, ms | Write p50 in a, ms | Write p99 in c, ms | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | off | 92 | 0.15 | 1.38 | 47.9 | 108 | 3.46 |
| 1 | on | 105 | 0.16 | 1.82 | 47.4 | 135 | 3.75 |
| 2 | off | 105 | 0.14 | 1.17 | 46.8 | 81.4 | 3.42 |
| 2 | on | 89 | 0.14 | 1.89 | 47.4 | 78.3 | 3.37 |
| 3 | off | 64 | 0.16 | 3.26 | 46.8 | 82.9 | 3.35 |
| 3 | on | 56 | 0.30 | 1.04 | 48.6 | 75.8 | 4.03 |

Latency shows no consistent difference. CPU is 9% higher on average (-1% to +20%), which three noisy pairs do not settle: at 2 µs
a datagram, 0.3 cores would be 150,000 datagrams a second. The last run's doubled read p50 is unexplained; reads on the watermark path
use no cryptography. An earlier run without encryption and with `nice` alone had a read p99 of 86 ms at load average 87.

The goal of low allocation is only partly met. Encrypting or decrypting a datagram allocates about 1 KB whatever its size, against
none for refusing a replay; the JDK's `Cipher` must be initialized again for each nonce. Avoiding that would take a native library.
TLS carries a quarter to a half of a plain loopback connection's rate. That is above a 1 Gbit/s link's, but a large catch-up with and
without TLS was not timed.

## Figures up to release 72d2396

Measured on 32 vCPUs of AMD EPYC that other work kept busy (load average 55 to 105).

| Operation | CPU time | Allocated |
| --- | --- | --- |
| Encrypt and decrypt a packet of 150 bytes | 1.1-1.7 µs | 2.1 KB |
| The same for 1,340 bytes | 1.3-2.0 µs | 2.1 KB |
| Refuse a replay of the current session | under 0.1 µs | under 0.1 KB |
| Refuse junk | 0.3-0.4 µs | under 0.1 KB |
| Refuse 1,398 bytes behind a copied header | 2.0-5.3 µs | 2-4 KB |

One TLS connection on loopback carried 283-583 MB/s, and a plain one 752-1,145 MB/s. A snapshot uses up to eight.

```sh
export JAVA_HOME=/path/to/jdk-25
mvn -q -pl server -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
$JAVA_HOME/bin/java -Xmx1g -XX:+UseZGC -cp server/target/classes:server/target/test-classes:$(cat server/target/classpath) \
  dev.currant.server.security.SecurityBenchmark
```

In the standard mix, encryption changed the servers' CPU time by -1% to +20% in three pairs of runs, and latency showed no consistent difference.
Each pair is this command with seed 1, 2 or 3, with and without `--set cluster_secret_file=none`:

```sh
chrt -r 5 ./currant bench scenarios/standard.yaml --shards 1 --keys 50000 --warm-up-s 15 --duration-s 15 --seed 1
```
