# Bug 39: rows after a second header were stored under the first one's names

**Found by** a model tester of import and backup. Of two joined CSV files, the second renamed a column. Its quantity was stored as the price, with exit code 0.
The same tester saw the title `Sorted by:,SKU` become the header.

**Cause.** A record counted as a header only if it had exactly the first header's names.

**Fix.** `HeaderMatcher` also ends the import at a record that names the key column and another one, or half of the columns. With `--key-column`, the key column's name
alone suffices in the first record, or if the key cell has it. A line in which that name follows a label with a colon is a title, if a header follows.

Stopping at every cell that names the key column would refuse Idaho's `ID` under `--key-column id`. Such a record gets a warning. A header that shares no name
with the first cannot be told from data.

The model tester of the fix got `SKU,quantity` and `item,stock,price,title` past its first version, which wanted the exact spelling or over half of the names. Both now stop the import.
It also showed valid rows that are refused: `seller:1,Budi,ID` as the first row under `id,name,country`, and `locale,en,de` under `key,en,de`.
So did the key `ID` under `id`, and 9bc03b84 had read all three.

Names alone cannot separate these, so the rows so far now count too. A *numeric column* has a digit in most of them, and none in its name.

| Record | Verdict |
| --- | --- |
| Several names without the key's, and a digit in every numeric column, of which the key's is one | Data. A first version asked only for the digits, and the next model tester got `name,email,city,phone1` past it. |
| The header but for the key, without numeric columns | Data, with a warning. Later rows mean the same either way. |
| One name with `--key-column`, and no digit in any of two or more numeric columns | Header. One such column suffices for the key's name in the key cell, unless data has had that name. |
| The key's name in another spelling than the header's and the option's, otherwise | Data, with a warning |
| All names, at other indexes, as with an index column | Header in another order. It used to be skipped. |

The model tester of the operator's tools joined `sku;p` and `b;2,5` to a comma-separated file. The header was only a bad row, so the key `b;2` was stored before exit code 2.
A single cell that names the key column between other separators now ends the import, if the header has two columns or more. Such a line was never a valid row (`stopsAtAppendedHeaderWithAnotherSeparator`).
The next model tester joined `sku;price, net`, which is also a valid row, and is still imported as one.

**What remains.** `item,stock` after `id,price` has the form of the row `gift,free`, and is read as data. `id,Indonesian` under `id,language` has the form of a header, and is refused.
Each file has both readings, so no rule is right for both. `TextFormatTest.expectedFailureMisjudgesAmbiguousLines` shows them.

**Tests.** `TextFormatTest`: `stopsAtAppendedHeaderWithOtherColumns`, `stopsAtAppendedHeaderWithFewOrShiftedNames`, `takesNoTitleForTheHeader`, `readsDataThatResemblesAHeader` and `readsCellsThatEqualAColumnName`.

**Cost.** Data that looks like a header in these ways must be imported as JSON Lines. Exports are exempt.
