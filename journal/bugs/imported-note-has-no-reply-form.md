# The app offered no reply to an imported note

**Found by.** A tester.

**Symptom.** A note file came from a worker who was enrolled two entries beyond the clinic's roster. Its note had no
reply form.

**Cause.** `/v1/roster` listed only contiguous indexes, and the app fetched it only when its version rose.

**Fix.** The roster also lists the devices beyond a missing entry, and the app fetches it again for a sender that it
lacks.

**Cost.** Nothing.

**Test.** `FacilityNotesTest.importedNoteOfASenderBeyondTheRosterCanBeAnswered`.
