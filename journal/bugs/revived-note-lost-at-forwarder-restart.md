# A note that a restore had revived was never posted if the forwarder ended during an outage

**Found by** a tester. The entry stayed neither `forwarded` nor set aside.

**Cause.** The review cleared the cursor's deleted bit before the post, and each attempt saves the cursor.

**Fix.** The bit is cleared after the entry and its files are accepted or refused.

**Cost.** A forwarder that ends in between posts the entry again, under the same key.

**Test.** `InboxReaderTest.revivedNoteIsForwardedAfterAForwarderEndsDuringAnOutage`
