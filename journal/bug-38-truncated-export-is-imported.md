# Bug 38: the last row of a killed export was imported in part

**Found by** a model tester of import and backup. `export -` was killed, and `import -` stored 537 of a value's 1,000 bytes, with exit code 0.

**Cause.** The `encoding` cell is optional, and so is the last line ending. A row that was cut inside its value lacked just those two.

**Fix.** Under the export's header, a last row without a line ending must be one that the export can have written whole. That also covers a cut just before
`base64`, which stored the encoded text. Other rows may still omit the cell, and other files the line ending. A cut between rows cannot be seen without a trailer,
which would change the format for every other reader.

**Test.** `TextFormatTest.returnsOnlyCompleteRowsOfATruncatedExport` cuts both formats at every byte.

**Cost.** A typed file with that header whose last row lacks both gets a bad row, with the remedy.
