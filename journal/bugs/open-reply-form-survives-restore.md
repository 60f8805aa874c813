# After a restore, one patient's note stood above the reply form for another

A tester kept a note open while its node was restored and copied its notes in another order. The card changed, and the
form still answered the first note.

**Cause.** The screen addresses a note by index, and kept its first form.

**Fix.** The form is replaced once its note is not in the shown conversation. Only a note that vanishes without a
restart counts as deleted and erases the draft.

**Cost.** None.

**Test.** `OpenNoteTest.formFollowsTheNoteThatGetsItsIndexAfterAReset`.
