# Bug 1562: a change of a user's role removed the key filter of its leases

**Found by** the tester of storage and access control, a model, at 94ced6fb. **Fixed.**

**How it showed.** A connected user was demoted to `read-only`, with the same patterns. From then on, `LEASE` listed the hashes of all changed keys, including those that got `NOPERM`.

**Cause.** Before a user's patterns widen, its earlier leases must expire, so `SessionRevalidator` waits 100 ms. It did so for any change of the user, with a filter that accepted every key, and relied on `setUser` to replace that filter. `setUser` replaces it only if the patterns differ.

**Fix.** A change that keeps the patterns applies at once. The delayed step always installs the user's filter.
The filter of the transition now accepts only the old and the new patterns. Before, any edit of the patterns showed the hashes of all keys for 100 ms.

**Cost.** None.

**Test.** `CredentialReloadTest.changeOfTheRoleKeepsTheKeyFilterOfLeases` fails without the fix. The tester's script passes. The narrower filter of the transition has no test of its own.
