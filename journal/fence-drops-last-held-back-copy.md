# A fence drops the last copy of a held-back note

- **Found:** by `BurnTest`, facility seed 1532 with cancellations. It passes since other changes, but the bug remains.
- **Cause:** a restore erased a note from its sender. A carrier gave the only other copy to a member, here the sender
  herself, who held it back. She then fenced again, and a fence drops held-back notes.
- **Tried:** keeping held-back notes through a fence. The seed passed. But a restored member then shows, as new, a note
  that she had shown since her backup and that was retracted. A gap precedes it, for a note that had arrived.
- **Open:** the backup is the same in both histories. If the sender has lost its disk and no other device has heard of
  the note's outcome, nothing tells them apart.
- **Tests:** `RestoredMemberTest` has both histories. The one that loses the note is expected to fail.
