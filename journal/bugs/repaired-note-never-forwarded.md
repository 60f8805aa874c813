# A repaired note never reached the records system

**Found by.** A tester.

**Symptom.** A bit of a note flipped before the forwarder read it. The webhook got a gap. A colleague repaired the note,
which was then marked `forwarded` on both members and never posted.

**Cause.** The forwarder's mark for the gap stayed on the note, and the repair changed an index that its cursor had
passed.

**Fix.** A note whose content is lost takes no `forwarded` mark. If a forwarder of the device takes the note and it has
no mark, a repair appends it again, and the first entry stays a gap with `accepted_as`. Other repairs stay in place: a
client that had read the note before the damage would get it twice.

**Cost.** Nothing.

**Test.** `CopiedEntryTest.repairedNoteIsAppendedAgainForAForwarder`.
