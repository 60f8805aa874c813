# A photo that was added to a deleted note stayed on the destination's disk

**Symptom.** A hospital deleted an onward note, and its sender then added a photo. The hospital stored it, listed it nowhere, and confirmed it.

**Cause.** Deletion refuses late fragments by marking the note's attachment set. A note with no attachment yet has no set, so the fragments
began one, as if their note were still on its way. Any note could be affected.

**Fix.** A fragment that finds no set, but its note's tombstone, creates the marked set. Creating one at every deletion would cost a row for each note.

**Test.** `AttachmentTest.attachmentThatIsAddedToADeletedNoteIsNeitherStoredNorConfirmed` failed before.
