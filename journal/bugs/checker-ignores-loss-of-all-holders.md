# The fault checker required a note to survive the loss of every holder

**Found by** three runs, one of them a tester's: `find_unreplicated_notes` reported 25 confirmed notes that no final member had.

| Run | Notes | Holders | Why no other member had copied them |
| --- | --- | --- | --- |
| Seed 3302, `4b7fac27` | 18 | `m2` replaced, `m1` wiped, `m3` removed (12) or restored (6) | The new member `m4` was down or cut off for most of 47 to 85 s, and its disk was filled from 89 s, during its first copy |
| Seed 3302, `af983a43` | 4 | `m3` restored, `m2` replaced | `m1` and `m4` were restarting for most of the 30 s, in which the disk of `m2` was mostly full |
| Seed 4401, `af983a43` | 3 | `m3` removed, `m2` replaced | `m2`, the only colleague in range of `m3`, was restarting, then `m3` was; `m2` was cut off within 9 s of getting them |

The last column is inferred from the recorded faults; the record has no sessions.

**Cause.** The rule lacked [a documented risk](../../docs/facilities.md#what-remains-at-risk), which the rule for attachments has.

**Fix.** A confirmed note may be missing only if at least two members listed it, and a recorded disk loss erased each entry or its member was removed.
A review showed that this alone excused a member who never copied a note. The exemption therefore ends if a linked member lacked
the note for 30 s without a fault. In the three runs, the longest such time was 4.5 s.

**Cost.** A removed member still had 15 of the 25, and gives them to nobody.

**Test.** `lose_holders_of_confirmed_note` and `lose_second_holder_after_delay` in `faultcheck/tests/scenarios/progress.py`.
