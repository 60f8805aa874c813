# An `elsewhere` entry stayed listed after its note arrived

**Found by.** A tester.

**Symptom.** After a restart of the sender, the search listed both a note and the entry that said that only a colleague
had it.

**Cause.** The entry was written under the epoch of the following note, and looked up under the note's own. Several
omitted notes also shared one entry, which no single note replaces.

**Fix.** The entry has the [stated epoch](fenced-sender-no-elsewhere.md), or epoch 0 if that is unknown, and an arriving
note looks for both. Up to eight omitted notes get an entry each, as listed ones do.

**Cost.** More entries for a member that is a few notes behind.

**Test.** `SkippedNoteEntryTest.elsewhereEntriesOfOmittedEpochsAreReplaced`.

The tester's script no longer gets an `elsewhere` entry, and so fails, also as its control. Its first note is now in its
[grace period](../facility-wipes.md), and the sender gives the member both notes in order.
