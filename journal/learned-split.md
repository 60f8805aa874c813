# A learned split

This describes the router up to 0.3.0. [Another scorer](present-scorer.md) has replaced it.

This entry covers the first weights. [Later training](router-training.md) replaced them.

**Problem.** [The linear split](forwarding.md) had reached a plateau: three evolution-strategy fits ended
at 0.863 to 0.866 of the oracle's 24 h share. Half the best baseline's avoidable late notes needs about
0.89. One run of 23,000 notes gave the search one number, with a noise of 0.002, so it could fit only
two dozen weights.

**Idea.** Without a bandwidth limit, notes do not affect each other or the estimator. So one can replay
a single note, change a single split, and see whether the note is still on time. That gives a signal for
each decision instead of each run.

**Method.** Exploration used a throwaway C++ model on districts drawn from seed 1 of the reference
generator: 16 to 24 to fit, and 2 to 8 others to judge. Its oracle ignores overlapping contacts. Differences
under 0.001 are noise. The tables differ in their districts, so compare within one. The module `training`
then repeated the chosen method on the product's own estimator.

## How to learn

| Method | Ratio | Why |
| --- | --- | --- |
| Linear split, with all 32 and 16 tokens | 0.862 | |
| Policy gradient on a softmax over splits | 0.812 | A bug in the weighting: late chains counted more than punctual ones. On a late note every change can only help, so the network learned to oppose itself |
| The same, weighted correctly | 0.850 | Most of the gradient sharpens the softmax. Exploration ended within 200 steps |
| **Logistic loss on the pairs whose outcomes differ** | 0.867, 0.875, 0.878, 0.880 | Four iterations. Kept |

The logistic loss makes a score the log of the chance that this token decides the outcome. It does not
collapse, and examples can be reused. About one tried split in fifty changes an outcome.

A chain is on time only if all of its notes are. Counting a note only when all others are on time
favors the present policy, since notes that travel together cannot gain alone. Ignoring the others
learned more slowly (0.886 against 0.888 after three iterations). Each other late note scales by 0.4.

## Which inputs matter

One set of 879,000 examples, fitted again without each group:

| Inputs | Ratio |
| --- | --- |
| All | 0.8815 |
| With the true hour, the weekend and a role, which a device may not use | 0.8815 |
| Without six further estimates (short horizon, flooding, own trips, travellers' neighbors, and others) | 0.8816 |
| Without the time since the last meetings | 0.8794 |
| Without the other device's inputs | 0.8808 |
| **Without the note's age and priority** | 0.8834 |
| **Without a learned bonus for the present holder** | 0.8848 |

I expected the deadline and the extra estimates to be the gain. Neither is: the gain is in the shape of
the function. Age even hurts, although with order ignored it changes nothing (0.9227 and 0.9225). It
sends the notes of one stream to different carriers.

## Each mechanism by itself

Eight districts, without notes to workers:

| Change | Before | After |
| --- | --- | --- |
| Learned split | 0.868 | 0.890 |
| Single meetings are spread over the day, unless one end is a hub | 0.890 | 0.892 |
| A habit's rate is drawn towards 0.25 a day by 15 days of prior instead of 6 (10 is used) | 0.892 | 0.894 |
| The sender holds back routine tokens until an urgent successor: bonus 1, 2, 3, 6 | 0.894 | 0.897, 0.898, 0.897, 0.890 |
| The destination's token goes to a carrier (three districts, with workers) | 0.877 | 0.882 |
| Twice the sessions in a market, over 16 carriers | 0.892 | 0.895 |

Finding hubs by the ratio of contact rates was as good as knowing the roles. A Good-Turing estimate of
repeats gained a third as much.

The reserve is what makes priority inheritance worth anything. It first measured twice as well, because
the evaluation gave a predecessor a new run for each successor. In `simulate` it is the probable reason
that routine notes fell from 0.859 to 0.824 of the oracle's 24 h share.

No gain, each within 0.001 or worse: preferring the sender's neighbors or known travellers, any offset to
a score by age or priority, discounts of 12 or 22 h, solving every 2 or 24 h, and a discount for each
hop. Gathering a market's tokens on three collectors, which then scatter them, lost 0.004.

## Outside the training data

The first weights had seen only districts, and failed on a hamlet: 23.5% of its urgent notes arrived,
against 41% with the linear split and 33% with the baseline. A member would not give its last token to
the one visitor of the week, because in a district other copies get out anyway. Adding 200 small
districts with hamlets cured it (44% against the baseline's 30%, on four other hamlets).
**A learned policy needs every hard case in its training set,** and
there may be others that we have not thought of.

On the conference trace (seed 1), villages are arbitrary labels and all devices mix:

| Design | Urgent | Routine |
| --- | --- | --- |
| `spray-and-focus` with `periodic` | 0.997 | 0.959 |
| First weights | 0.994 | 0.908 |
| + a target of its own for a device that mostly meets other villages | 0.996 | 0.923 |
| + counting meetings 5 minutes apart, and solving more often when young | 0.998 | 0.927 |
| + three districts on a compressed clock in training (e4ea2ad; removed) | 0.995 | 0.930 |
| + a discount of 0.9 for each hop (removed) | 0.985 | 0.916 |
| Weights trained with hamlets | 0.996 | 0.949 |

One urgent note is 0.001. Predicting the unseen hours of the first day, and longer adverts, gained
nothing. The dense districts were built for this trace and did not help; the hamlets were not, and did.

## In the product

`simulate` on `district`, seed 1. Runs that differ only in `--seed` differ by up to 0.003 at 24 h.

| Router | 24 h | 72 h | First 3 days | Routine in 24 h | Copies made |
| --- | --- | --- | --- | --- | --- |
| Linear, with all tokens | 0.864 | 0.987 | 0.765 | | 33.7 |
| Learned, 8 short iterations | 0.877 | 0.989 | 0.833 | 0.859 | 34.6 |
| 14 iterations, and the reserve (b31cb8c) | 0.888 | 0.989 | 0.848 | 0.824 | 31.7 |
| With hamlets; with files, mean of three runs (7b4a0d1) | 0.886 | 0.987 | 0.834 | 0.817 | 31.0 |

The product shows about 0.8 points more notes than the training model on the same trace, probably
because contacts last and overlap. Raising the transfer cost of old notes from 0.3 a day (0.6 at most)
to 1 (1.3) saved 5% of the copies for no measurable loss.

## What remains

Of about 11 points lost, 8 are notes to another village's clinic, and most of those need a worker's
chance trip. With a routine limit of 32 the same weights gain 2.6 points, and with order ignored 4.2.
More inputs, even forbidden ones, gain nothing. So the rest is the copy limit and chance, and I see no
policy that reaches the goal of 0.93.
