# A cursor passed entries of a truncated JSON list

**Found by** a tester.

**Symptom.** The node was killed during `inbox --cursor --json`. The output did not parse, and the next run skipped its
256 entries.

**Cause.** The cursor was saved as entries were printed, and the list was closed only on success.

**Fix.** For a JSON list, the cursor is saved after the closing bracket. Closing the list on failure would not cover a
killed command.

**Cost.** After a failure, the next run prints all of that run's entries again.

**Test.** `ClientCommandTest.cursorStaysBeforeTheEntriesOfATruncatedJsonList`
