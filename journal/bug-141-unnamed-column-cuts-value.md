# Bug 141: the rest of a value was dropped in an unnamed column

**Found by** the model tester of the import fixes. Under `key,value,,note`, the row `j,hello, world,` stored `hello`, with a warning and exit code 0. 9bc03b84 had refused the row.

**Cause.** The fix of [bug 71](bug-71-unnamed-index-column.md) skipped every unnamed column before the last named one.

**Fix.** Only those before the first named one are skipped. Text in any other is a bad row again.

**Test.** `TextFormatTest.refusesTextInAnUnnamedColumnAfterANamedOne`.

**Cost.** Such a column needs a name, as in 9bc03b84.
