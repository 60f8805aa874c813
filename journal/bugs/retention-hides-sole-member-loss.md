# Retention erased a note before the loss of its only member could warn

A tester set a retention period of three days, and wiped a clinic's only phone on the fourth. The unread referral was on no
device, and its sender showed `delivered` with no warning.

**Cause.** `single_member` counted as finished at any age, although a later loss within the note's lifetime or grace period
makes it `loss_suspected`. An erased note gets no warning, and has no text to send again.

**Fix.** Retention spares such a note for that time, unless it is retracted. It also marks the replication row of a note that
it erases (value 4), so later news of an earlier loss makes the deleted entry `loss_suspected`. A user's deletion leaves no mark.

**Cost.** A period of under ten days is longer for these sent notes. An erased note has no text to send again and is in no
list, so only a request for its id shows the warning; waiting for news that may never come would end retention. A note that an
earlier build erased gets no warning.

**Test.** `SoleMemberTest.retentionSparesANoteOnlyWhileItsLossWouldWarn` and `erasedNoteWarnsOfAnEarlyWipeUnlessItsUserDeletedIt`.
`warningOfAnErasedNoteIsListed` is expected to fail; listing a deleted note needs a new screen, and was not tried.
