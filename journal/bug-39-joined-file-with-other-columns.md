# Bug 39: rows after a second header were stored under the first one's names

**Found by** a model tester of import and backup. Of two joined CSV files, the second renamed a column. Its quantity was stored as the price, with exit code 0.
The same tester saw the title `Sorted by:,SKU` become the header.

**Cause.** A record counted as a header only if it had exactly the first header's names.

**Fix.** `HeaderMatcher` also ends the import at a record that names the key column and another one, or most of the columns. With `--key-column`, the key column's name
alone suffices in the first record, or if the key cell spells it exactly. A line in which that name follows a label with a colon is a title, if a header follows.

Stopping at every cell that names the key column would refuse Idaho's `ID` under `--key-column id`. Such a record gets a warning. A header that shares no name
with the first cannot be told from data.

**Tests.** `TextFormatTest`: `stopsAtAppendedHeaderWithOtherColumns`, `takesNoTitleForTheHeader` and `readsCellsThatEqualAColumnName`.

**Cost.** Data that looks like a header in these ways must be imported as JSON Lines. Exports are exempt.
