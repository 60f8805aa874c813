# What to import at a market without broadcast

## Problem

With pairwise transfers, unmet requests on `district` were 0.86 of `lru`'s; the target is 0.6. All
figures are unmet requests of 4,219 on `scenario generate district --seed 1`, without notes, at file
scale 65536. No run lost a title. Each variant ran once, and similar ones differ by up to 60. The crowd's
admission changed between the four rounds, so compare within a round.

Of 629 unmet requests, 405 were for a title that never reached the requester's region (the ten villages
of its market), 152 for one in the region but not the village, and 72 for one in the village. The median
requester had under 150 MB in custody, so the two-custodian rule is not what fills the caches.

## Listing imports in adverts: worse

The guess was that random sessions seldom find the one holder of a title that a village waits for.
Adverts got two class bits and listed such titles in turn, and holders contended for them as for requests.

| round 1 | unmet |
| --- | --- |
| Imports found in sessions only | 563 |
| In adverts; 2.5, 5 or 12 importers a village | 820, 828, 833 |
| The same with 0 or 4, not 1.5, importers of titles that nobody waits for | 836, 843 |
| `lru`, `lru` without speculative imports, and `lfu`, all with adverts | 989, 960, 1,017 |

Payload airtime fell from about 26,000 to 10,000 sender-seconds a market, because a waiting request holds
back all speculative transfers. The share of distant requests whose title never arrived did not fall
(43% against 40%), which suggests that the holder was absent, not undiscovered. The prototype was dropped.

## Dividing the common titles

Forty attendees from one village all valued the same titles most. Now an attendee imports a title only if
few of its village's attendees precede it in the title's placement order. The allowed number grows with
scarcity, `exp(-d * s)`, where `s` is the share of peers in the crowd whose village has the title.

| round | variant | unmet | `lru` |
| --- | --- | --- | --- |
| 2 | No division | 629 | 733 (`lfu` 761) |
| 2 | 10 importers if someone waits, else 5; no scarcity | 553 | |
| 2 | 12 and 4; 5 and 1.5; each up to 11 times as many if scarce | 574; 535 | |
| 2 | 4 and 0.3, up to 101 times as many | 499 | |
| 3 | 4 and 0.3, plus 30 if scarce; visitors divide less | 531 | 770 |
| 3 | That with 60% of the cache, not 20%, filling without a minimum gain | 486 | |
| 3 | And scarce titles first; larger titles first; more copies at the origin | 498; 540; 538 | |
| 3 | 2 and 0.3, with 90% filling | 547 | |
| 3 | 4 and 0.1 with `d` = 20, not 8; the same with 60% filling | 467; 500 | |
| 4 | **4 and 0.1, `d` = 20, scarce titles first (chosen)** | 531 | 781 |
| 4 | `d` = 40; that with 8 importers; 0 for 0.1; 15 for 30 | 529; 518; 503; 558 | |
| 4 | Speculative transfers wait only for a title with over 3 requesters | 482 | |

The division gains about 100 requests. Differences among its variants are within the noise: 467 looked like
a success and did not repeat. Fuller caches moved 25% more bytes for no clear gain, and were dropped.

## What remains

The ratio is 0.68, and 0.39 for the less popular half of titles. Half of the unmet requests are for titles
of about 100 MB that never reach the region. The market at which a new video spreads gives its channels to
that title for most of its two hours, and has 40-70% of the others' payload airtime. The last row relaxes
that, but its effect on the video was not measured, so it was not adopted.
