# `sync` misread a merged cell

A tester merged the `facility` cell over two members' rows. `sync --apply` removed the second member.

**Cause.** A workbook stores a merged range's value in its first cell, and the workbook library reports no ranges.

**Fix.** `MergedRanges` reads them, and `Workbooks` gives each covered cell the value. A row with no value of its own
stays as it is, so a title or a two-row header does not become data. A workbook library that reports ranges would have
been far larger than this reader.

**Cost.** Each sheet is read twice.

**Test.** `WorkbooksTest`.
