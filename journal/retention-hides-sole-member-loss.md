# Retention erased a note before the loss of its only member could warn

A tester set a retention period of three days, and wiped a clinic's only phone on the fourth. The unread referral was on no
device, and its sender showed `delivered` with no warning.

**Cause.** `single_member` counted as finished at any age, although a later loss within the note's lifetime or grace period
makes it `loss_suspected`. An erased note gets no warning, and has no text to send again.

**Fix.** Retention spares such a note for that time, unless it is retracted.

**Cost.** A period of under ten days is longer for these sent notes. News of a loss that arrives after both times have ended
still finds the note erased; waiting for news that may never come would end retention.

**Test.** `SoleMemberTest.retentionSparesANoteOnlyWhileItsLossWouldWarn`. `earlyWipeWarnsAfterRetentionErasedTheNote` is expected
to fail: a warning for the erased note has not been attempted.
