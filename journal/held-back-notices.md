# What a member knows of a held-back note

**Problem.** A note waits for its predecessors, for up to their lifetime. A retraction that waited left its referral looking valid,
on the very phone that had decrypted it. Only that phone announced a waiting urgent note, so the nurse on the next shift knew nothing.

**Options.** Only the last two were built; the others were rejected on argument.

| Option | Why not |
| --- | --- |
| Show retractions and corrections out of order | It breaks promise 3. |
| Copy the held-back note to the colleagues | Each is a copy with a token (promise 4). |
| Give it an inbox record with no position | Every reader of `RecordTable` assumes a position, and a 0.5.0 member would take its summary for a note and ask for it. |
| A "retraction waiting" warning that ends with the notice | The referral would look valid again once the holder lost her disk, although a member had verified its retraction. |
| Facts on the note that it refers to | Chosen for the marks. |
| A record with no payload, in a feed of its own | Chosen for the notice. |

**Marks are permanent.** A held-back retraction adds `RETRACTED_BY`, the fact that a shown one adds, so disputes, forwarders and copies
need nothing new. A held-back correction adds `CORRECTED_BY`. While the inbox lacks that note, the original is "Outdated", but stays readable
and is forwarded, since it is the only version that the clinic has.

**The notice is computed.** `HeldRecords` has an `InboxRecord` for each urgent note, retraction or correction that a member holds back,
with a mark for each holder. A member announces it while she lacks the note, a present member's mark is set, and its age is below `HELD_UNTIL`.

- The holder states nothing when she shows the note. If she did, a cut after that statement would end a colleague's notice before the note reached her.
- A holder who gets her own mark back, and has no such note, clears it. That one rule covers a wipe, a restore, damage and a removal with a return.
- `HELD_UNTIL` is the later of the note's expiry and the end of its wait. An urgent note usually expires before the routine one that it waits for,
  and its holder still shows it then, so the note's expiry alone would end the colleague's notice too early.

**Cost.** One more feed request in a session of two members, and one summary for each such note. A device keeps at most 4,096 records, and 256 of one sender.
A 0.5.0 member ignores the request and never makes it, so she has no notice and is otherwise unaffected.

**Tests.** `CorrectionBurnTest` turns half of a run's notes into corrections, edits and retractions. Its first facility runs rarely held a note back, so some notes now
lose their spare tokens. Seed 46 then found a held-back 0.5.0 edit whose original arrived after it, and stayed unmarked. Eight planted faults each failed a check within nine seeds:
no mark, no shared record, a mark that is never cleared, a record that outlives its note, no link, a link to any form, a retraction in place of a correction, and a correction that stays missing.

**Not solved.** If the only holder never returns, the notice lasts until `HELD_UNTIL`, or until she is removed.
