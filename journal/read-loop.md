# The cost of a read

## Method

One node with one replica and one I/O thread, 2 million uniform keys of 16 bytes with values of 200, and 50 connections in closed loop. A C driver checks every byte.
All servers stay up on one core of a shared Intel Xeon virtual machine (Emerald Rapids, 2.1 GHz), and the driver gives each 150 ms in turn. Other work makes single turns differ by up to a factor of 2, so a ratio is the median over pairs of adjacent turns.

## The roofline

Profile of an `MGET` of 20 random values at the start, in ns for one item. Valkey took 1,090, so twice its rate allows 545.

| Part | Measured | Floor |
| --- | --- | --- |
| Kernel, including the client's TCP input on loopback | 350 | 350 |
| Prefetching: one line of the index and five of the record | 110 | 60, with prefetch instructions, which Java lacks |
| Hash, lookup and copy | 180 | 40, estimated |
| Parsing, slot, gate and reply | 280 | 60, estimated |
| Other threads | 30 | 0 |

The floor is 510. A single `GET` took 7.9 µs, of which the kernel had 5.9.

## Prefetching across sockets

A `GET` that is alone in its socket met three cache misses in a row, about 8% of its time. `DirectIo` now first decrypts or copies the short inputs of one poll, and `KeyAnnouncer` guesses each one's key. Their rows are prefetched together, and then the inputs are executed as before.
Parsing all sockets first would need a batch for each of them. A guess needs no state, and cannot change a result.

`GET` went from 1.05 of Valkey's rate to 1.18, over 25 turns.
