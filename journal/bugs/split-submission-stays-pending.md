# A split submission stayed pending after its last request

**Found by** a tester.

**Symptom.** `attachments_pending` stayed true at both ends, and the entry was not marked `forwarded`.

**Cause.** Only a further file ended the announcement of a successor. None came if the last request had no new file, or
the note was full.

**Fix.** A full note announces nothing, and a last request without a new file adds an end marker. The original script's
102 files are now [refused](oversized-odk-file-dropped.md), so its set-up fails.

**Cost.** One more fragment in that case. A 0.4.0 destination lists the marker as an empty `too_large` file.

**Test.** `SubmittedFilesTest.lastRequestWithoutANewFileEndsThePendingState`
