# Bug 71: an unnamed index column made every row bad

**Found by** a model tester of import and backup, with CSV as pandas and R write it.

**Cause.** Text in any unnamed column was taken for the rest of a value that contains the separator.

**Fix.** That cannot hold before the first named column, so an unnamed one there is skipped with a warning. The first fix skipped more, which was [bug 141](bug-141-unnamed-column-cuts-value.md).

**Test.** `TextFormatTest.skipsUnnamedIndexColumn`.

**Cost.** None.
