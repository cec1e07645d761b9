# Bug 248: one flipped bit in `members.json` damaged the whole cluster

**Found by** the model tester of the operator's tools.

**How it showed.** With a changed epoch in one voter's file, the next reshard hung, and its slots took no write. A changed node id made a healthy voter exit as replaced.

**Cause.** The file and its copies had no checksum. A node trusted them, and its peers adopted their changes.

**Fix.** They have a `checksum` field, which a start adds to an older file. A damaged `members.json` fails the start with its name.
Falling back to a copy was rejected, since only that file is certain to have every change. A damaged copy is skipped if the file or the other copy is intact.

**What remains.** `topology.json` is the operator's to edit, and has no checksum.

**Cost.** Earlier releases refuse the new field.

**Test.** `UnstoredTopologyTest.storedTopologyWithAChangedDigitFailsTheStart`.
