# A workbook without styles was refused

A tester removed that optional part.

**Cause.** The library needs it when it is asked for number formats.

**Fix.** It is asked only if the part exists.

**Cost.** None.

**Test.** `WorkbooksTest.stylesAreOptional`.
