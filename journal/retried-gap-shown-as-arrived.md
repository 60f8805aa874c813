# A retried gap said that its note had arrived

**Found by** a tester.

**Symptom.** After `--retry` of a refused gap, the app and the command said that the missing note had arrived since.

**Cause.** Every successor of a gap was reported as `replaced_by`.

**Fix.** A successor that repeats the gap is `accepted_as`.

**Cost.** None.

**Test.** `ForwarderFollowUpTest.retriedGapIsNotReplaced`
