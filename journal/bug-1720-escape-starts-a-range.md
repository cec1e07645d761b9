# Bug 1720: an escaped character started a range in a pattern

**Found by** a model tester, who compared replies with Valkey's. **Fixed.**

**How it showed.** `KEYS [\a-c]` returned the key `b`. In Valkey, that class has the three characters `a`, `-` and `c`.

**Cause.** `GlobPattern.matchClass` skipped the backslash, and then looked for a range as after any other character.

**Fix.** An escaped character is never the start of a range. The patterns of `users.conf` use the same code, so the changelog has an upgrade step.

**Still different.** A `-` before the closing bracket, as in `[a-]`, is a literal here. Valkey takes the bracket for the end of a range, and so never closes the class. The literal is what shells do, and an existing test requires it.

**Test.** `GlobPatternTest.escapedCharacterStartsNoRange`; two of its four cases fail without the fix.
