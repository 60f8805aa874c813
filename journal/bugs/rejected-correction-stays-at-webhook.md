# A rejected correction stayed current at the webhook

**Found by** a tester.

**Symptom.** A stolen handset's correction was posted while its photo was pending, and then quarantined and rejected.
The webhook was not told.

**Cause.** Only `forwarded`, which waits for attachments, stated that the note was handled. No post described a
rejection.

**Fix.** The forwarder states `handled` once the text is accepted. A revocation can still fall between the post and the
mark, so a rejection, and a later acceptance, are posted as `note_decision`.

**Cost.** One more commit for each note with attachments. A new kind of post.

**Test.** `ForwarderHistoryTest.postedNoteWhoseFileIsPendingIsNotQuarantined`,
`noteThatIsRevokedDuringItsPostGetsANoticeOfEachDecision`
