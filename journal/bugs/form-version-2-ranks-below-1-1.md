# The form list preferred version 1.1 to 2

A review found it in the manual, and a tester reproduced it with both versions under two file names.

**Cause.** Versions were compared by length, then as text.

**Fix.** They have the library's natural order, in which each number is compared by value.

**Cost.** None.

**Test.** `FormVersionsTest.numbersInVersionsAreComparedByValue`.
