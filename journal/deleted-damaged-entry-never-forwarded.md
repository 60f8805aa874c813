# A note is never forwarded after the forwarding member deletes its damaged entry

- **Found:** by a tester. The only member with a forwarder deleted a damaged entry before the forwarder ran. The webhook
  got no post, and retention never erased her colleague's intact copy.
- **Cause:** The [local tombstone](deleted-damaged-entry-erases-note.md) refuses the repair and is never shared, so the
  colleague's retention waits for a `forwarded` mark that cannot come.
- **It is not fixed.** Two designs were rejected without a trial. A 409 while the forwarder awaits the note would block the
  erasure of the entry and its attachments for good if no member has a copy. Ending the wait would erase the only copy of a
  note that was never posted. A fix needs a repair to append a successor to a tombstone.
- **Test:** `DamagedEntryDeletionTest.forwarderGetsTheNoteThatAColleagueKeepsAfterADeletion`, which is expected to fail.
