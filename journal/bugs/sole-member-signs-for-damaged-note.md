# A sole member signed for a note that damage had destroyed

**Found** by a tester's reading, and then shown with a flipped bit. The note became `single_member`, its sender deleted the
last copy, and the member had only a `damaged` entry.

**Cause.** `NoteIntake` answered an offer from the note's receipt row, which outlives its content.

**Fix.** A member accepts the offered body of a damaged note, which repairs it, and so does a copy in her own buffer.
She signs a sole receipt only for a note that a colleague could copy, so not after deleting its damaged entry.

**Cost.** A note whose damaged entry the sole member has deleted stays `pending`, and ends with a warning.

**Test.** `LostCopyReceiptTest.soleMemberRepairsADamagedNoteBeforeSheSigns` and the two tests after it.
