# A mother's and her baby's answers had no headings

A tester submitted two yes/no grids with equal questions. The reader could not tell whose answer was whose.

**Cause.** XLSForm converters move a `table-list` group's label to a note inside it, and notes have no answer to show.

**Fix.** A group with no label takes that note's.

**Cost.** None. A note that an author uses as a heading is still left out.

**Test.** `AnswersTest.tableListHasTheHeadingOfItsGeneratedNote`
