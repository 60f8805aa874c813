# A sender ignored the wipe of a facility's only member

- **Found:** by a tester. The member was wiped between a note's text and its photo. Both ended `delivered` with no
  warning, and her inbox was empty.
- **Cause:** `single_member` was final.
- **Fix:** On news of a fence or a removal, the sender makes such a note `loss_suspected` if it was within its lifetime
  or grace period then. Older notes do not warn, or one wipe would flag a whole outbox. The note is not delivered again,
  as the receipt has deleted its copies.
- **Cost:** A restore or removal also warns of recent notes that survived it. The replication row has a new value.
- **Test:** `SoleMemberTest.laterNewsOfALostDiskWarnsOfRecentNotesOnly`.
