# Deleting a damaged entry after a repair in place erased the colleagues' note

- **Found:** by a tester. A client read a damaged entry by search and by index, a colleague repaired it, and the client's
  `DELETE` erased the note on both members. The app offers deletion only for an entry with text.
- **Cause:** Only `GET /v1/inbox` or a forwarder makes a repair append a new entry. Otherwise the index stays, and the
  request was the same as the deletion of the repaired note.
- **Fix:** The row records a repair in place. Its deletion then gets 409 `entry_repaired` unless it states the `message_id`,
  which the gap does not show. The app always states it. Appending after any read would give more cursor clients
  [the note twice](repaired-note-read-twice.md), and a local deletion would leave text on phones that a member meant to erase.
  A tester's lead showed that only the latest row was checked, so a quarantined entry that was repaired and then accepted could be
  deleted by its old index. Every row from the requested one on now counts.
- **Cost:** A program must pass `message_id` to delete a repaired note, and the CLI needs `--delete-repaired`.
  A repair restarts the note's retention period.
- **Test:** `DamagedEntryDeletionTest.deletionAfterARepairInPlaceLeavesTheNoteOfAColleague` and
  `deletionByTheOldIndexAfterARepairAndAnAcceptanceIsRejected`,
  `DamagedNodeTest.deletionOfANoteThatWasRepairedInPlaceNeedsItsMessageId`.
