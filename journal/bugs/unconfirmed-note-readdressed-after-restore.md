# A restored destination showed an unconfirmed note again

- **Found:** by a tester. After a trial of a clinic's backup, the clinic showed a note, was restored, and showed it again.
  Its receipt had not reached the sender, so [the earlier fix](delivered-note-readdressed-after-restore.md) did not apply.
- **Cause:** the sender readdressed the note for the trial's fence. At the next fence it took the new form's never having
  left as proof for the note, although the first form had left.
- **Fix:** a readdressed form inherits `mayHaveLeft`. Membership of the readdressing backlog is no proof at a later fence either.
- **Cost:** a note that has left its sender ends `undeliverable` at a second fence, also after two ordinary wipes, which
  the sender cannot distinguish from a trial and a restore. A sender that runs 0.4.0 still causes the repeat.
- **Test:** `ReaddressedRepeatTest.unconfirmedNoteThatLeftIsNotReaddressedToARestoredDestination`. The other tests of that
  class need the second readdressing, so their sender now behaves as 0.4.0 does. Their assertions are unchanged.
