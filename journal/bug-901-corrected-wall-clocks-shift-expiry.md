# Bug 901: corrected wall clocks shift expiry

Deadlines are Unix times, but are compared with the shard's time. `WallClockQuorum` steps that time only forward, and only when a voter starts. Otherwise it slews by less than a minute a day.
So if the voters start with wrong wall clocks, expiry stays wrong long after NTP has corrected them all.

| Clocks at the start | Effect on keys written after the correction |
|---|---|
| One hour ahead | `SET` with `EXAT` in 600 s gets `OK`, and the key is missing 4 s later. |
| One hour behind | A key is returned after its `EXAT`. One voter's restart then steps the time, and deletes a key written seconds before with `EX 600`. |
| Correct | All keys behave as expected. |

Wrong guess: a quick restart would expire keys early, since a voter resumes 1 s past its durable clock. Three restarts took about 2 s each, and moved `PTTL` by at most 1 ms.

The script is [corrected_wall_clocks_shift_expiry.py](../testing/reproductions/corrected_wall_clocks_shift_expiry.py).
