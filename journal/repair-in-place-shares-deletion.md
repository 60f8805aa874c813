# Deleting a damaged entry after a repair in place erases the colleagues' note

- **Found:** by a tester. A client read a damaged entry by search and by index, a colleague repaired it, and the client's
  `DELETE` erased the note on both members. The app offers deletion only for an entry with text.
- **Cause:** Only `GET /v1/inbox` or a forwarder makes a repair append a new entry. Otherwise the index stays, and the
  request is the same as the deletion of the repaired note.
- **It is not fixed.** Two designs were rejected without a trial. Appending after any read gives more cursor clients
  [the note twice](repaired-note-read-twice.md). Keeping every deletion of a repaired note local leaves text on other
  phones that a member meant to erase. A fix needs the request to state the `kind` that the client saw.
- **Test:** `DamagedEntryDeletionTest.deletionAfterARepairInPlaceLeavesTheNoteOfAColleague`, which is expected to fail.
