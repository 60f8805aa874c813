# Getting tokens to where they are needed

**Problem.** Most late notes are lost when two devices have one token between them. On irregular ward 124,
`simulate` blames 817 of 997 avoidably late notes on a carrier that had no token to give or chose not to,
and 159 on a predecessor. Meanwhile spare tokens sit at devices that meet nobody.

**Method.** Throwaway changes to the trainer's rollouts, with unchanged weights. The sender was given exact
knowledge of past meetings for free, so the first four rows are upper bounds on those designs. Urgent notes
within 24 h over flooding, order ignored, on three irregular, three field and two daily wards.

| Design | Irregular | Field | Daily | Tokens claimed |
| --- | --- | --- | --- | --- |
| Pooled splits only | 0.781 | 0.927 | 0.929 | |
| The header grants a token each to the 3 devices that meet the destination most | 0.779 | 0.927 | 0.929 | 18% |
| The same for 6 | 0.774 | 0.927 | 0.928 | 17% |
| A token each to the 6 fellow villagers who meet the destination's village most | 0.779 | 0.927 | 0.930 | 53% |
| Two each to 3 of those | 0.777 | 0.926 | 0.928 | 54% |
| Remote transfers | 0.780 | 0.927 | 0.929 | 46% |
| For scale: a limit of 64 | 0.814 | 0.938 | 0.941 | |

I expected most from **remote transfers.** Devices gossip who has the best score for a spare token now. An
idle holder debits a token and signs it over to that device. The signed transfer has no body, so it may
flood without limit, and tokens move at the oracle's speed. But a high score lasts about an hour, and the
two floods take several. With a margin large enough to be safe, almost no transfer was issued.

Grants fail for the matching reason. The device that will need a token is the one that happens to travel,
and nobody can name it in advance. A device that can be named is one that the scorer already favors.

**Decision.** None is built, so the header has no grants and a restored disk has none to claim twice. What
did move tokens is knowing the present sooner, in [the scorer](present-scorer.md): recent meetings gained
3.7 points on irregular wards, the other device's 1.3, and declared trips 2.5 to 3.
