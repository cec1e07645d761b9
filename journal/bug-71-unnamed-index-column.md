# Bug 71: an unnamed index column made every row bad

**Found by** a model tester of import and backup, with CSV as pandas and R write it.

**Cause.** Text in any unnamed column was taken for the rest of a value that contains the separator.

**Fix.** That holds only after the last named column. An earlier unnamed one is skipped with a warning.

**Test.** `TextFormatTest.skipsUnnamedIndexColumn`.

**Cost.** None.
