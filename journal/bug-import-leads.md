# Smaller bugs of import and export

A model tester of import and backup noted the first two as leads. The last failed a test run on busy cores.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--trim` stored ` "a"` with its quotes. | The parser takes a quote after white space for text. | The trimmed cell is unquoted. If the quotes do not enclose it, the row is bad, since it may have been split. | `TextFormatTest.trimsWhiteSpaceBeforeQuotes` |
| A missing input file or a malformed cursor gave exit code 1, which means "run it again". | They were reported as an I/O and a request error. | Both are invalid input, with exit code 2. | `TransferEndToEndTest.checkExitCodesOfInvalidInput` |
| On a terminal, the summary sometimes continued the progress bar's line. | The library does not close the consumer of a bar that ends before its first drawing. | `ProgressDisplay` closes it. | `ProgressDisplayTest.endsTheLineOfEveryBar` |
