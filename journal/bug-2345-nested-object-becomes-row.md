# Bug 2345: a nested JSON object was imported as a row

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** The first object of a file fitted on one line, and a later one was indented. A nested object on a line of its own replaced the key that it named. The exit code was 2.

**Cause.** The first line selects JSON Lines, whose reader went on after every bad line.

**Fix.** The import ends at a line that is indented deeper than a bad line before it, if that one ends with `{`, `[`, `,` or `:`. Such a file is still not read in full: the format is chosen once, so that a truncated line costs only one row.

**Test.** `TextFormatTest.indentedObjectEndsJsonLines`.

**Cost.** None for valid lines.
