# Bug 2402: `IFVERSION` applied at another version

**Found by** a model that compared the docs with the promises of 0.3.0. The first fix of [bug 1661](bug-1661-rewrites-starve-compare-and-set.md) had caused it.

**How it showed.** In virtual time, a rewrite raised a key's version, and an `IFVERSION` with the version before it still applied. Release 0.3.0 promises `CONFLICT`.

**Cause.** That fix accepted every version since the last change of the value, so that rewrites would not starve a compare-and-set.

**Fix.** The version must be equal again. Bug 1661 has another fix, whose cost its file states.

**Test.** `UnchangedUpdateOrderTest.versionFromBeforeARewriteDoesNotMatch`, which failed without the fix. It replaces a test of the opposite.
