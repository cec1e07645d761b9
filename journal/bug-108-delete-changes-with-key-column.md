# Bug 108: `delete changes.jsonl --key-column key` deleted live rows

**Found by** a model tester of operator procedures. On the output of `export --since`, it deleted 100 of 100 rows with `"deleted":false`, and exited with 0.

**Cause.** The JSON reader checked that field only without a key column. The CSV reader refused such a file only by its exact header, which a spreadsheet or pandas changes.

**Fix.** Whenever the key field is `key`, a false `deleted` makes a bad row in both formats. A CSV header with the five columns is refused in any order or letter case.

**Test.** `TextFormatTest.deletesNoWrittenKeyOfAChangeExport`.

**Cost.** None.
