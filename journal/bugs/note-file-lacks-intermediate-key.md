# A note file lacked an intermediate facility key

**Found.** A tester exported a note two key rotations after writing it. A member who had missed those and the
one before got `undeliverable`.

**Cause.** The manifest had only the facility's latest entry, which unwraps two key generations.

**Fix.** `NoteExporter.listEntries` adds one entry for each generation after the oldest that the notes use.

**Cost.** One roster entry in the file for each such rotation. The manifest already held a list, so the format
is the same.

**Test.** `NoteFileTest.memberImportsANoteSealedBetweenKeyRotationsThatItMissed`.
