# Bug 903: a renewal shortly before the deadline loses the key

The sequencer makes a deadline [final](expiry.md) 90 ms plus three of the longest round trips early. An update on that row waits for the deadline, and then finds the key missing.
That is linearizable, and follows the design. But a lock or cart that is renewed within its TTL can expire.

With the default links, `PERSIST` at the sequencer returned 1 at 300 ms or more before the deadline, and 0 at 200, 150 and 100 ms.
With one region at round trips of 400 ms, the formula gives 1.3 s. A `PERSIST` with 863 ms left got `UNKNOWN`.

The script is [renewal_before_deadline_loses_key.py](../testing/reproductions/renewal_before_deadline_loses_key.py).
