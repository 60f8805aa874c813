# Only 4 MiB of notes were readdressed

- **Found:** by a tester. Of 70 large notes that had never left their sender, 5 ended `undeliverable` after the clinic's
  wipe.
- **Cause:** All notes were sealed again in one commit, whose heap has a limit.
- **Fix:** `NoteResealer` continues in further commits, oldest first, and the purge spares the backlog. A restart still
  reports the rest, as they are then of an earlier epoch.
- **Cost:** While a backlog lasts, which is one commit for each 4 MiB, a new note to that destination gets 503, because
  it would overtake the backlog. The notes of a backlog get new sequences.
- **Test:** `ReaddressTest.notesBeyondTheLimitOfOneCommitAreReaddressedInOrder`.
