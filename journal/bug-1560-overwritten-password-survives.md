# Bug 1560: an overwritten password stayed valid during a rotation

**Found by** the tester of storage and access control, a model, at 94ced6fb. **Fixed.**

**How it showed.** After `cluster rotate add`, the operator overwrote a leaked password's file, as the manual advises. `rotate check` succeeded, but the old password still logged in, and its open connection still wrote.

**Cause.** `add` copies the old password into `FILE.rotation`, and nodes accepted every line of that file, whatever `FILE` held.

**Fix.** Each step of a rotation keeps the value of `FILE` among the lines of `FILE.rotation`. So a rotation file without that value belongs to no rotation in progress, and is void.
The rule is in `RotationFile.readValues`, which the nodes and the `rotate` command share. Applying it only in the nodes would have left a second hole: `rotate switch` would have put the rotation's new password into `FILE`, and so revived both. It now asks for `add` first, which draws a new password.

**Rejected.** Refusing such a pair of files as invalid. A node then keeps all its previous secrets, the leaked one included.

**Cost.** None. A hand-written rotation file that lacks the current value, which the manual never described, no longer adds a password.

**Test.** `CredentialReloadTest.overwrittenPasswordRevokesBothPasswordsOfARotation` fails without the fix. The tester's script passes.
