# A client with a cursor missed a repaired note

- **Found:** by a tester, under load. A damaged note was listed as a gap, and later became a message with the same index.
- **Cause:** a repair appended the note again [only for a forwarder](repaired-note-never-forwarded.md).
- **Fix:** `GET /v1/inbox` records that it has listed the gap before it sends it, and a repair then appends the note.
  A client that had read the note never lists the gap, so its repair stays in place.
- **Cost:** tag 31 of an inbox row, and one commit for each damaged entry. If one client read the note and another the
  gap, the first [must skip the repeat](repaired-note-read-twice.md). The repair stays in place if a full disk refused that commit, or if
  a forwarder of the device had posted the note.
- **Test:** `DamagedNodeTest.cursorClientReadsARepairedNoteOnce`.
