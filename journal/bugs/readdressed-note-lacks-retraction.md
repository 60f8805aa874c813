# A kill during readdressing delivered a note without its retraction

A tester's lead, which a test reproduced. The sender was killed between [two batches](readdressing-capped-at-4-mib.md). The
reset destination showed a retracted note as valid, and the retraction ended `undeliverable`.

**Cause.** The note was in the first batch and its retraction in the second, which a restart does not resume.

**Fix.** A retracted note is readdressed only if the backlog is one batch and has its retraction. Resuming after a restart
would trust that a note never left, which a restored sender cannot know.

**Cost.** Otherwise the retracted note ends `undeliverable`, even with no kill.

**Test.** `ReaddressTest.killBetweenTwoBatchesDoesNotDeliverANoteWithoutItsRetraction`.
