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
| **F: floods** | Beyond 32 KiB in a class, a sender is charged 32 times, so that its notes do not delay others' relayed ones. |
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

In `simulate`, leaving one out, on `clinic` 100, before F and the other two bugs below were found:

| | Urgent 24 h ratio | Urgent before expiry | Routine before expiry |
| --- | --- | --- | --- |
| All but B | .519 | .483 | .585 |
| Without T | .505 | .488 | .451 |
| Without S | .500 | .448 | .542 |
| With B | .514 | .493 | .589 |
| Flapping: before; all but B; all | .170; .493; .508 | .242; .524; .533 | .473; .648; .661 |

B's gain is within the noise of these, but routine notes' 24 h ratio on flapping links rose from .145 to .186.

## Results

One run of `simulate` for each cell, at `f9ea5545`. None had a violation. No result on these seeds prompted a change. Shortened is 20 s at 12 kB/s, and flapping 7 s in 12 at that rate.
Surges are those of `benchmarks/add_disruptions.py --surges`. The [bound](capacity-bound.md) on the 24 h ratio is 0.995 to 1 in the first four rows.

| Scenario and seeds | 24 h ratio: `8622837a` | Now | Spray and Focus, now | Urgent before expiry: then; now | Routine before expiry: then; now |
| --- | --- | --- | --- | --- | --- |
| `clinic`, shortened, 31 to 33 | .116, .123, .150 | **.550, .549, .557** | .501, .517, .518 | .21, .18, .20; .55, .51, .51 | .41, .40, .41; .59, .60, .59 |
| Field wards, shortened, 21 to 23 | .387, .247, .329 | **.750, .706, .663** | .695, .634, .625† | .50, .33, .35; .74, .61, .56 | .76, .60, .64; .85, .68, .73 |
| Irregular wards, shortened, 21 to 23 | .041, .054, .064 | **.369, .397, .504** | .317, .359, .418† | .16, .14, .17; .60, .58, .64 | .38, .36, .38; .62, .58, .60 |
| `clinic`, flapping, 31 | .147 | **.512** | .458† | .24; .57 | .45; .63 |
| Irregular wards with surges, 21 to 23 | .612, .708, .686 | **.612, .726, .696** | | .89, .92, .92; .89, .92, .93 | .99, .99, 1.00; 1.00, .99, 1.00 |
| The same on `android-slow` | .439, .599, .629 | **.488, .641, .658** | | .81, .92, .89; .83, .91, .91 | .99, .98, .99; .99, .98, .99 |
| Field wards with surges on `android-slow`, 21 to 23 | .714, .783, .726 | **.769, .837, .783** | | .79, .81, .74; .81, .83, .75 | .96, .98, .91; .96, .98, .88 |

| Ordinary contacts | 24 h ratio: `b73d93cb`; now | Discovery, mW: then; now |
| --- | --- | --- |
| `district` 31, 21 days | .925; .926 | 3.86; 3.86 |
| Field wards 21 to 23† | .923, .914, .932; .922, .917, .941 | 5.82, 4.22, 8.02; 5.85, 4.24, 8.00 |
| Irregular wards 21 to 23† | .716, .788, .801; .714, .788, .800 | 3.84, 3.79, 3.82; 3.83, 3.79, 3.82 |

† At `a32b529f`, before a tester found three stalls: [a claimed stream](bugs/claimed-stream-waits-behind-replicas.md), [unused turns](bugs/unused-turns-became-one-batch.md) and [a flood of small notes](bugs/small-notes-starve-larger-relayed-note.md).

Spray and Focus has the same order of a session, and it is the order that gains: the router adds 0.03 to 0.09. Transfers use up to a quarter more energy in congestion, and a routine note before expiry
fell from .91 to .88 on one field ward with surges. `simulate` of that `district` took as long as before, in one pair of concurrent runs.

## What stands in the way

The goal was 0.8 of the bound. [The table](scarce-contacts-table.md#afterwards) has the measurements.

- **The router does not know the future.** With no routine note at all, the shortened `clinic` reached .73 at `8622837a`, so no order of a contact reaches 0.8.
- **The clinic's last hop is overloaded.** It is offered 46 MB, and its visits can carry 41 after discovery and the dial. Notes to it from other villages reach .20, and those to posts .92.
  In the model, 15% more capacity gains .04 to .05. Faster discovery would give that, but its power may not rise.
- **Surges on ordinary contacts lack tokens, not capacity,** as the last paragraph shows. Their target of .68 from .61 is a gain of .07; ours is 0 to .02, and .03 to .06 on a slow radio.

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
