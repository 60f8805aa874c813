# A restore erased `forwarded` marks

**Found by** a review.

**Symptom.** Notes that the records system had were shown as not forwarded.

**Cause.** The cursor did not tell forwarded entries from skipped ones.

**Fix.** `ForwardingHistory` keeps one bit for each entry that has had the mark, and a review sets it again. A review
covers the whole inbox after a fence, and otherwise its window of recent entries.

**Cost.** An optional field in the cursor file, and one pass over the inbox after a fence or the upgrade. A mark that is
cleared through the API can return.

**Test.** `InboxReaderTest.forwardedMarksThatARestoreErasedAreSetAgain` and `restoreMarksNoEntryThatWasSkipped`
