# A remote village's notes leave with two tokens

On `generate.py clinic` with `add_remote_village.py`, commit `7e81402` delivered under 0.9 of
`listening=periodic`'s urgent notes on three of twelve seeds. Those seeds are spent.

## Cause

The first guess was listening. It is the token split. The 12 members share a note's 48 tokens evenly, and
a visitor usually gets 2 of its host's 4. Scores do not depend on the note, so several days' notes follow
the same two carriers, and one later decision delivers or loses them together.

Under both policies every visit became a session. Each note that only `periodic` delivered was traced
along its path there, to the point where our run differs. None waited for a predecessor.

| Seed | Ours, `periodic`, of 108 | Notes decided | The deciding contact, for a single token |
| --- | --- | --- | --- |
| 35 | 72, 82 | 10 | Day 16.43: `worker-45` passed it on, and met the clinic 6.5 h later. Under `periodic` it kept it. |
| 38 | 94, 108 | 14 | Day 9.42, in a market: `worker-168` passed it to a different partner. |
| 39 | 82, 102 | 22 | Day 10.48: `worker-115` kept it through an 80 s session with `worker-362`. Under `periodic` it gave it. |

On seed 39 `periodic` lost two notes in the same way. The scores at these contacts were not logged. Which
policy loses appears to be chance: the two are equal over the 24 villages below.

## A correction, measured but not released

The scorer has no input for a village's isolation, which listening already estimates as r outside contacts
a day. The experiment (`cfde5ed`) advertises the cost -ln(1 - exp(-r)), and subtracts a multiple of it from the
device's scores when both the peer and the destination are of other villages.

`clinic` seeds 101-103, with urgent notes only and eight remote villages each: 2,592 scored notes on
`android`. These builds of `d50136b` skipped X25519.

| Variant | Shown | Within 72 h | A visitor's mean tokens, seed 101 |
| --- | --- | --- | --- |
| `periodic` | 2,212 | 1,173 | |
| Ours | 2,221 | 1,171 | 2.6 |
| Weight 1, r includes the current visit | 2,232 | 1,192 | 2.7 |
| Weight 1, r omits it | 2,257 | 1,255 | 3.2 |
| **Weight 4** | 2,277 | 1,294 | 3.9 |
| Weight 30 | 2,276 | 1,283 | 4.0 |

The third row failed because a host counts a visit twelvefold until the village has averaged it. With
weight 4, the worst village rises from 0.93 of `periodic` to 0.99; `periodic` was not run with the correction.
Without files, seeds 35, 38 and 39 go from 70, 94 and 103 to 73, 107 and 103. On `clinic` with a hamlet,
seeds 101 and 102, the 24 h share changes by +0.0003.

It was measured after the release's benchmarks had started, so the release omits it. The gain ends once the
host gives all that it has. More needs a scorer trained on isolated villages, which was not tried.
