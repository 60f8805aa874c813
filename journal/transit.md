# Notes with no spare token

## Problem

A sender keeps its last token, and lost tokens are never issued again. After a fence, or after its carriers
lost their disks, a note could therefore go only straight to its destination, and its whole stream waited
behind it. [Real nodes](black-box-faults.md#real-nodes-for-040) ended with up to 91 such notes, with every link up.

## Options

Only the last was built and measured.

| Option | Objection |
| --- | --- |
| The sender gives its last token to a live path | One cut or lost disk then loses a saved note |
| The sender issues tokens again | It cannot know that the old ones are gone, so flash copies could exceed the limit |
| Carriers forward a body only while all links are open at once | Sessions close when idle, and a handset dials one at a time |
| **Carriers hold a body in memory, for seconds** | The body is briefly on a device with no token, as in every handover |

## Design

| Risk | Bound |
| --- | --- |
| Needless traffic | The oldest note for a destination must stay unconfirmed for 10 s after an offer along a live path |
| Copies | No carrier writes the body. Its timeout, at most 60 s, travels with it and ends before the next attempt, unless a link holds the frame for over a second. |
| Loops | A carrier takes a note once for each timeout, and each hop deducts a second |
| Memory | About 128 KiB for an attempt; a device reserves at most 512 KiB for a sender, and 2 MiB in all |
| Energy beside a destination that refuses | The interval grows by a quarter for each attempt, up to an hour: at most 47 attempts in the first day |
| Order | Bodies leave in send order, and the destination ignores one that would have to wait |

A restored sender may lack a receipt that the network has marked as returned. A device that has the receipt
answers a body in transit with it, without that mark.

## Results

| Check | Before | After |
| --- | --- | --- |
| `RelayLivenessTest`, without its exclusions for last tokens and fenced carriers | 10 of 100 seeds fail | 1,000 seeds pass, with 4,759 notes |
| Burn test | | Seeds 1-2,000 pass |
| Real nodes, seed 6, small limits: notes still `saved` | 91 | 0, in both runs |
| The same, seed 5, limit 48 | 23 | 0, in both runs |

The earlier counts of real nodes are from the builds of that check. All other figures compare `907668a` with and
without this change.

`clinic` ran for 3 days with `--file-scale 1024`, and `ward` for 10 days with no files; seed 1, one run each.
Three days are too short to score a note, so those counts are from `note_results.csv`.

| Figure | Before | After |
| --- | --- | --- |
| `clinic`: urgent notes of the first two days shown within 24 h, of 553 | 343 | 343 |
| All notes shown; confirmed | 6,330; 4,053 | 6,327; 4,073 |
| Discovery; transfer, mW | 4.20; 3.27 | 4.20; 3.24 |
| `ward`: urgent 24 h ratio | 0.896 | 0.902 |
| Sessions | 31,591 | 31,674 |
| Discovery; transfer, mW | 4.0; 0.2 | 4.0; 0.2 |

## Limits

A note with no spare token still needs a chain of devices that are linked within a minute; no traveller can
carry it. Paths expire after three minutes without sessions, so in a quiet network an attempt can wait for the
hourly ones.

## Copies that outlive their receipt

An attempt had the first 128 KiB of the copies, and relied on their receipts to remove them. A facility's fragments stay
until two members have the whole attachment, so after a member's loss the same 16 fragments were sent for ever. A black-box run
(seed 7102) found it at a carrier that a handover had pinned; 0.5.0 stalls at the same 131,072 bytes. The first suspects,
the suspension and the order of offers, were wrong.

| Change | Failing cases of 101 in `ReroutingLivenessTest` |
| --- | --- |
| None | 15 |
| An attempt adds the 128 KiB that were sent least recently. The backoff starts once all were sent, and again for each new disk at the path's end. | 7 |
| A suspended copy is sent once toward a member other than its holder | 0 |

On copies of five disks of seed 7104, the old build stayed stalled for 100 s, and the new one completed the attachments in 28 s.
`ward` (seed 100, `--facilities shifts --wipe-members-day 9`, one run each) has the same sessions, energy and delays before and after;
it has no attachments, so it does not measure their cost.

| Rejected, not built | Objection |
| --- | --- |
| Skip the copies whose receipt returns | The first carrier returns a receipt that it knows, so it proves nothing of the member |
| Rotate all copies | A lost urgent note would wait for a pass over up to 256 MiB |
| Repeat suspended copies with the backoff | Members on different shifts would cost 47 attempts a day, although both have the note |
