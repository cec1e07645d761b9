# The Java client on an injected platform

## The problem

The client read `System.nanoTime`, started threads and opened sockets in a dozen classes, so no seed could run it. Its packages formed one cycle, which `ArchitectureTest` exempted.

## The design

`Platform` provides the clocks, randomness, name resolution, I/O threads, and the one wait of the bulk writer. `internal.system` implements it with the JDK, and `ArchitectureTest` forbids
those calls in the other internal packages, except TLS.

| Blocking code | Options | Choice |
| --- | --- | --- |
| The event loop | Keep the loop and run it as a coroutine, or invert it | Inverted. `IoThread` calls `runIteration`, and asks when the next is due. A coroutine would cost two thread switches per iteration. |
| The topology fetch and refresh | A coroutine, or a state machine | A state machine on its own `IoThread`. It shares `NodeChannel` with the connections, which removed the client's second, blocking TLS path. A name lookup still blocks only that thread. |
| The bulk writer | A second, non-blocking API, or an injected wait | `Platform.pollQueue`. The simulation throws `InterruptedException` instead of waiting, and repeats the call later. That also tests that an interrupted `writeRow` adds no row. |

An interrupt during `connect` now always throws `UNAVAILABLE`. Before, it returned a client if the topology had already arrived.

## The cycle

The packages are layers now: `platform`, `system`, `config`, the public API, `resp`, `transport`, `topology`, `session`, `request`, `loop`, `connection`, `routing`, `call`, `bulk`.
A lower one reaches a higher one through a small interface, such as `Request.Owner` and `Connection.Listener`. `ShardState` holds what requests and sessions used to take from the router.

The last edge was `CurrantClient.connect`, which named the class that implements it. Keeping the implementation free of the API's types would have wrapped every result and future. One package for all would only hide the cycle.
So `connect` loads it by a literal name. That removes the edge at compile time only; the two still share a jar.

`ServiceLoader` came first, and broke the documented example, which compiles the client's sources without its resources. Users who repackage the jar could have met the same failure.

## Cost

Client CPU per call in three alternating runs, measured as in [shared routing](shared-routing.md#figures):

| | e6180f52 | b2614b9e |
| --- | --- | --- |
| Read, ns | 1,912 / 1,790 / 1,889 | 1,993 / 1,744 / 1,931 |
| Write, ns | 5,469 / 5,348 / 5,178 | 5,356 / 5,290 / 5,561 |
