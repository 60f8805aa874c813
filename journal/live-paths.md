# Repairing a stalled stream

## Problem

On real nodes, 756 notes stayed on a clinic's disk behind eight routine ones, with every link up. Each of
the eight was one hop from a relay that could hear the clinic. A router predicts from habits, and need not
give a last token to a peer that is connected now; and nothing reopened a session when the relay's link
came back.

## Options

| Option | Outcome |
| --- | --- |
| The destination requests its missing predecessors | Built, but not sufficient: a last note has no successor to reveal it, and an urgent copy can be stuck too |
| A relay passes a body through its memory, with no token | [Built later](transit.md), only for a note whose sender has no spare token |
| A peer lists the devices that it hears | Not built: it repairs one hop only |
| **A distance vector whose metric is the age of its evidence** | One token and the receipt follow it, and a new path reopens sessions |

## Gains and costs

Neither mechanism changes the figures of mobile scenarios, where three devices are seldom linked at once.
They are for stalls after faults. Urgent 24 h ratio at e26ebbc, with no files:

| Design | `clinic`, seed 1 | Irregular ward, seed 101 | Median control bytes on `clinic` |
| --- | --- | --- | --- |
| Both | 0.945 | 0.727 | 2,047 |
| No live paths | 0.944 | 0.727 | 1,735 |
| No repair requests | 0.945 | 0.731 | 1,999 |

The first versions were expensive in a market, where everybody has a path to everybody:

| Version | Median control bytes; without paths | Cause |
| --- | --- | --- |
| Each new path is announced at once | 4,767; 1,175 | Overlapping sessions kept each other open |
| Announcements at least 5 s apart | 3,039; 1,639 | Receipts followed paths to senders who were in range: 1,983 without that |
| The same, with 16 paths instead of 64 | 1,775 | Rejected, as a relay can have more workers than that |
| **No path to a device in range, unless a note is for it** | 2,047; 1,735 | |
| The same, once a crowd paces its dials (af3a186) | 7,999; 7,967 | |

## What the liveness test found

`RelayLivenessTest` joins the survivors of a burn run into a tree, in which one relay alone hears the
destination. Its first version applied to 18 notes in 60 seeds, so it now scatters notes of its own.

| Failure | Fix |
| --- | --- |
| A link that had just ended outranked a working path, and nothing happened when it went stale | A device asks the neighbors whose paths lost again after 30 s, up to three times for each change |
| With 15 s for each hop, a dead direct link beat a live path of three hops for half a minute | 5 s |

With these, 2,000 seeds show and confirm all of 8,807 notes within two minutes. The rule excluded a note
whose only token is its sender's, streams with an expired predecessor or a lost disk, and a seed in which a
carrier fences itself during the check. [Transit](transit.md) has since removed the first and last exclusions.
