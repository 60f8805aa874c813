# A note was never forwarded after the forwarding member deleted its damaged entry

- **Found:** by a tester. The only member with a forwarder deleted a damaged entry before the forwarder ran. The webhook
  got no post, and retention never erased her colleague's intact copy. A test showed that her own retention did the same.
- **Cause:** The [local tombstone](deleted-damaged-entry-erases-note.md) refuses the repair and is never shared, so the
  colleague's retention waits for a `forwarded` mark that cannot come.
- **Fix:** While a forwarder of this device lacks the note, the deletion gets 409 `repair_pending`, and retention spares the entry.
  That ends when each member has finished a session since the damage without repairing it, so a note of which nobody has a copy
  can be erased. If no second member is known to have had it, those sessions must also follow its expiry and grace period,
  as its sender may still bring it to one. A successor of the tombstone would lack the erased attachments.
- **Cost:** The entry's attachments stay that long. If a member is never met, `--forget-forwarders` or her removal ends the wait.
  The sessions are those in which the fragment feed ended, so one that refused the repair for lack of space also counts.
- **Test:** `DamagedEntryDeletionTest.forwarderGetsTheNoteThatAColleagueKeepsAfterADeletion` and the four tests after it.
