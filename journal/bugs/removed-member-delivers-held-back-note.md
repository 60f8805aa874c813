# A removed member signed for a note that no member had

**Found by.** A tester.

**Symptom.** A member held back an urgent note and was removed. When the predecessor expired she showed the note, and
its sender reported it `delivered`.

**Cause.** A removal left the held-back notes in place, and their release did not check membership.

**Fix.** A device that knows of its removal discards the facility's held-back notes, as a fence does. The sender keeps
its copy and reports the outcome.

**Cost.** The token of each such note.

**Test.** `FormerMemberTest.heldBackNoteIsNeitherShownNorReceipted`.
