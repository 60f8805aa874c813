# The inbox stores facts, and computes statuses

**Problem.** A row stored the verdicts `quarantined` and `beforeRevocation`, which each member drew from her own clocks, and
rewrote when she passed the row on. With no fault at all, a referral that was copied between `revoke` and `push` was retracted on one
nurse's phone and valid on the other's. Each fix added a clock comparison; there were four drift rules, and about 60 tests of single incidents.

No rule with two outcomes can be right. The clinic cannot know when the phone was stolen, so the same observations arise from the worker's
retraction and from a thief's.

**Design.** Each note has one record: immutable metadata, and `Facts`, a map from a kind and a subject to a version, merged by maximum.
Unknown kinds are kept. The payload is another row. `NoteResolver` computes every status from the records and the handsets' standings.
A revoked handset's retraction is *disputed* until a person decides. Positions and the change feed are local.

`InboxPropertiesTest` was written first. Of 40 seeds each:

| Property | Failed before | After |
| --- | --- | --- |
| Dates, reboots and pauses change no status | 21 | 0 |
| A deletion changes no other note's status | 5 | 0 |
| Members agree after wipes, damage, deletions and decisions; no retraction is dropped; both kinds of reader miss nothing | 35 | 0 |

Some of those 35 fail only because no dispute existed. The facility burn test now also retracts, revokes and decides, and compares the members' statuses.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Members on 0.5.0 | The old marks and verdicts are computed and sent beside the facts, in 91 lines that the migration shares | Stopping the copying: a retraction that reached one member would not reach the member with its referral |
| Where a retraction is recorded | As a fact of the retracted note too | Only in its own record, which is not offered while it is damaged or deleted locally |
| Acceptance | In place, unless a listing or a restore means that a cursor may have skipped the note | Always a new position. The wider quarantine would give an unchanged client unread notes twice. |
| Concurrent decisions | The rejection wins, so the referral stays valid | The later one, which takes a clock |
| The original of a repeat | The first in send order, on every member | The first to arrive, which differed between members |
| `answered` | A fact for each reply | Correcting one shared mark after each import, which took 110 more lines |
| Changes of standing | The records of that sender are listed again. A roster's recovery restarts the feed. | Listing every record at each step of a recovery |
| A readmitted member's deleted note | Stays deleted, and is no second copy, so the sender sees `pending` | Taking it again, which shows a deleted note again |

## Cost

CPU time for 200,000 notes of 300 bytes from 38 uneven senders, half to a facility, in a memory store. Appending excludes the radio and the
ciphers. Three alternate runs on a loaded machine:

| | 0.5.0 | First version | Now |
| --- | --- | --- | --- |
| Append, µs a note | 40, 46, 44 | 84 | 24, 25, 26 |
| Written, bytes a note | 651 | 931 | 625 |
| List, µs a note | 7.0, 7.7, 9.3 | 10.6 | 5.9, 6.8, 8.4 |
| A filter with no match, ms | 0.6, 1.4, 1.0 | 0.9 | 0.6, 0.6, 1.0 |
| Load, ms | 7, 10, 10 | 25 | 22, 14, 27 |

Counts take constant time, and the heap still has 4 bytes for each entry. Caching enrolled senders alone took listing to 6.3 µs. Keeping the
log's last page on the heap gained nothing measurable. Packing 16 pages of the log at once took appending from 80 to 25 µs: each page had
compressed up to 256 earlier ones again. The load is slower, as it compares each sender's standing.

## Wrong guesses

- **That the code would halve.** The replaced classes had 4,308 lines, and their successors have about 4,800, besides 283 of migration. Quarantine
  by clocks was under 300 of them. The change feed, disputes, corrections, stored names and the fields for 0.5.0 are new, and forwarders' scopes,
  gaps and damaged entries needed as much as before.
- **That shared replies would become records.** They already are a signed payload with a state that merges by maximum, and hold no verdict, so
  they stayed as they were. A conversation joins the answers to them when it is read, as those can arrive first.
- **That members would agree once both were upgraded.** A member's checkpoint had passed the records whose facts 0.5.0 skipped. The migration now
  drops her checkpoints, and those that she issued are void.
- **That a quarantined correction could simply not count.** Its original then looked plainly valid again, so it is disputed too.

**Left.** A fact that only a lost disk held is lost. An uninformed member who reads a thief's note releases it for all.
[A later entry](repeated-entries.md) covers the clients that got an accepted note twice.
