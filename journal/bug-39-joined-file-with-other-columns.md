# Bug 39: rows after a second header were stored under the first one's names

**Found by** a model tester of import and backup. Of two joined CSV files, the second renamed a column. Its quantity was stored as the price, with exit code 0.
The same tester saw the title `Sorted by:,SKU` become the header.

**Cause.** A record counted as a header only if it had exactly the first header's names.

**Fix.** `HeaderMatcher` also ends the import at a record that names the key column and another one, or half of the columns. With `--key-column`, the key column's name
alone suffices in the first record, or if the key cell has it. A line in which that name follows a label with a colon is a title, if a header follows.

Stopping at every cell that names the key column would refuse Idaho's `ID` under `--key-column id`. Such a record gets a warning. A header that shares no name
with the first cannot be told from data.

The model tester of the fix got `SKU,quantity` and `item,stock,price,title` past its first version, which wanted the exact spelling or over half of the names. Both now stop the import.
It also showed valid rows that are refused: `seller:1,Budi,ID` as the first row under `id,name,country`, and `locale,en,de` under `key,en,de`. These are ambiguous, and keep the error.

**Tests.** `TextFormatTest`: `stopsAtAppendedHeaderWithOtherColumns`, `takesNoTitleForTheHeader` and `readsCellsThatEqualAColumnName`.

**Cost.** Data that looks like a header in these ways must be imported as JSON Lines. Exports are exempt.
