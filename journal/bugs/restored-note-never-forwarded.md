# A note that a restore brought back was never forwarded

**Found by** a tester.

**Symptom.** A note was deleted by mistake, skipped by the forwarder, and recovered from a backup. It was never posted.

**Cause.** The cursor recorded a skipped entry as handled.

**Fix.** The cursor keeps one bit for each entry that it skipped as deleted. After a restore, a review reads the inbox
again and sends those that are live.

**Cost.** Two optional fields in the cursor file, and one pass over the inbox after a restore. A note that was deleted
on purpose is also sent if a restore revives it.

**Test.** `InboxReaderTest.deletedNoteThatARestoreBringsBackIsForwarded`
