# A fence dropped the last copy of a held-back note

- **Found:** by `BurnTest`, facility seed 1532 with cancellations.
- **Cause:** a restore erased a note from its sender. A carrier gave the only other copy to a member, here the sender
  herself, who held it back. She then fenced again, and a fence dropped held-back notes.
- **Failed attempt:** keeping them as held-back notes. A restored member then shows, as new, a note that she had shown since
  her backup and that was retracted. The backup is the same in both histories, so she must give one answer that is safe in both.
- **Fix:** a fence keeps a facility's held-back notes in `RestoredNotes`, where they count as absent. A copy or tombstone
  from any peer replaces one, as before. If none has come when it has expired and a grace period has passed since the fence, it is appended as
  quarantined: a person can read it and check with its sender, and no records system gets it until she accepts it.
- **Mistake:** that period first began at the note's expiry. An old backup then released the note, and false gaps, before any
  colleague could answer, and a recent one hid it for three more days (facility seed 6103 with cancellations).
- **Not kept:** a note to the device's own address, since the lost branch may have shown it, and promise 2 allows no second
  entry. The damage report names its sender as `dropped_notes`, as it does for facility notes beyond 1,024.
- **Cost:** tag 6 of a held-back row. The text stays on the member's flash without a token, like an inbox entry's. The wait
  counts from the backup's age clock, and after it only [a colleague's copy](restored-note-ignores-colleagues-copy.md) lifts the quarantine.
  A note that was shown, retracted or deleted only on the lost branch returns as
  quarantined, and a predecessor that only that branch had gets a gap.
- **Tests:** `RestoredMemberTest`. Its history with the retraction expected an empty inbox, which contradicts the other
  history. It now expects the quarantine, on the colleague too.
