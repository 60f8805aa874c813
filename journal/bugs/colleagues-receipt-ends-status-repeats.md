# A colleague's receipt ended the repeats of an outcome

**Found by** a tester, on separate processes. The onward note's sender could keep an outdated outcome.

**Cause.** The receipt of any copy of the status marked it as delivered.

**Fix.** Only the sender's does, unless her handset is withdrawn.

**Test.** `OnwardUpdateTest.outcomeIsDeliveredOnlyByTheReceiptOfTheNotesSender`.
