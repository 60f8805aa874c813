# The order of a contact that is too short

## Problem

On contacts of 20 s at 12 kB/s, the urgent 24 h ratio fell from 0.94 to 0.16. [The table](scarce-contacts-table.md) shows why: nine tenths of the bytes were
predecessors that had become urgent, and fair queueing gave each sender one of them. [A clairvoyant schedule](capacity-bound.md) reaches 0.98 on the same contacts.

## Method

A run of `simulate` takes 11 core-minutes, so designs were first compared in a throwaway model that takes 3 s. It replays the sessions of one real run, with their
measured sizes and the router's recorded scores, and has tokens, inheritance, order and the receipts that answer offers. It has no protocol, and a facility is one device.

| Urgent 24 h ratio; urgent before expiry; routine before expiry | `simulate` | Model |
| --- | --- | --- |
| `clinic` 100, shortened | .161; .225; .412 | .162; .236; .449 |
| The same with 8 copies (`simulate` at `8622837a`) | .32; .28; .62 | .313; .308; .687 |
| Irregular ward 102, shortened | .047; .120; .309 | .037; .109; .295 |
| Field ward 101, shortened | .390; .435; .740 | .363; .431; .737 |

Wards are cut to 17 days, of which 7 are warm-up. Only those three scenarios, and `clinic` 100 flapping and ward 102 with surges, were used for tuning.
Two runs of one design differ by about 0.01.

## Design

| Change | Rule |
| --- | --- |
| **R: runs** | `FairQueue` serves the prefix of a stream with the most value for each byte, so an urgent note goes with its predecessors, and short streams first. A new urgent note is worth 1, and a routine one 0.03. After a day, a quarter of that is left. |
| **G: a hop's gain** | A delivery gains 1. A carrier gains 1/128 times the router's ratio of the two tokens' worth, and at most 1/4. Routers without scores use 0.02 times the root of the tokens that move. |
| **D: directions** | Each end states the cost of its next bodies, and pauses while the peer's are better (`LinkArbiter`). |
| **T: turns** | Routine notes for the peer get up to a fifth of the link, if they are worth more than the urgent bodies that wait. |
| **S: streams** | One member of a facility gets a stream first, and her colleagues get other streams (`StreamClaims`). |
| **B: batches** | Between two neighbors, a relayed batch is no longer doubled. |

Nothing estimates congestion, and no copy is refused. The cut itself decides how many copies a contact was worth, so a long contact moves what it did before.

## Each change by itself

In the model, cumulatively, as urgent 24 h ratio; routine before expiry:

| | `clinic` 100 | Irregular 102 |
| --- | --- | --- |
| Before | .16; .45 | .04; .29 |
| R, and every carrier gains 0.37 | .39; .59 | .22; .38 |
| With G, and no classes | .50; .67 | .30; .55 |
| With D | .60; .74 | .44; .68 |
| All urgent notes before all routine ones | .57; .53 | .41; .50 |
| With T | .59; .73 | .42; .61 |

The order without classes is best, but gives up the bound on an urgent note's wait. T keeps that bound and most of the gain.

In `simulate`, leaving one out, on `clinic` 100:

| | Urgent 24 h ratio | Urgent before expiry | Routine before expiry |
| --- | --- | --- | --- |
| All but B | .519 | .483 | .585 |
| Without T | .505 | .488 | .451 |
| Without S | .500 | .448 | .542 |
| With B | .514 | .493 | .589 |
| Flapping: before; all but B; all | .170; .493; .508 | .242; .524; .533 | .473; .648; .661 |

B's gain is within the noise of these, but routine notes' 24 h ratio on flapping links rose from .145 to .186.

## What failed

In `simulate`:

- **One member at a time.** Control records take a quarter of a visit to a facility, as they cross three links. Sessions with colleagues waited while the first had urgent bodies.
  That gave .517; .484; .573, against .527; .493; .597. Fewer bytes were repeated, but a visit moved a fifth less in all.
- **D in crowds** gave .513 against .519, and stays off there.
- **Charging a sender for a hop's low gain** let a flood for the peer overtake 13 of a neighbor's relayed notes, where `FairnessTest` allows 2. The gain now only delays a run's start.

In the model, as changes of the 24 h ratio on `clinic` 100 and ward 102:

| Idea | Gain |
| --- | --- |
| A price that each device learns from its cut contacts, in place of D | -.03, -.07 |
| Refusing copies with a small gain: costs of 0.2 and 1 in place of 0.05 | -.01, +.01; -.01, -.03 |
| A limit of 8 copies, with R and D | -.07, -.14 |
| 22 fitted terms: backlogs, reach, age, villages, tokens | 0, +.02 over the simple rule. A fit of seven went to the router's own ratio, with exponent 1 and no reach. |
| Every device floods every cursor | 0 to +.01 |
| True knowledge of which streams a carrier cannot finish | +.01 |
| Releasing all of a routine note's tokens at once | -.05, -.07 |

**Wrong guesses.** I expected fewer copies to be the cure, since 8 copies doubled the old result; with a good order they lose. I expected three members to triple a clinic's capacity,
but a visitor's links share her radio. The two directions' sharing was not among my suspects, and is worth 0.10 to 0.14.

**Surges on ordinary contacts are not congestion.** On ward 102 the model gives .688 before, .696 after, and .703 with a hundred times the capacity. There, .76 of the oracle's urgent notes
arrive in time, and the rest wait for a predecessor whose tokens went to other carriers. Making predecessors follow their successor's carriers gave .696, and dividing their tokens in its
proportions .615. Keeping 30 to 70% of a busy stream's tokens for its next note gave .691 to .678.
