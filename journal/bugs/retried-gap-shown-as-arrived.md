# A retried gap said that its note had arrived

**Found by** a tester.

**Symptom.** After `--retry` of a refused gap, the app and the command said that the missing note had arrived since.
The app showed neither the gap's reason nor a retry.

**Cause.** Every successor of a gap was reported as `replaced_by`. The card of an entry without text omitted both.

**Fix.** A successor that repeats the gap is `accepted_as`. The card shows the reason and the button.

**Cost.** None.

**Test.** `ForwarderFollowUpTest.retriedGapIsNotReplaced`, `OpenNoteTest.setAsideGapShowsItsReasonAndCanBeRetried`
