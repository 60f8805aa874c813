# Checking 1,000 machines from tens of megabytes

## Problem

A history costs 1 to 1.5 KB a note, so four days of `nation` (2 million notes) are 2 to 3 GB. Yet the
copy limit, order and last copies are properties of several machines' devices. The budget is about 25
bytes a note.

## Options for the copy limit

Only the last was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| Sum each machine's peak copies of a note | Tokens move, so the sum of peaks exceeds the limit in correct runs. |
| One hash of all transfers per pair of machines, compared for equality | A cut link loses debited tokens by design. The test must be "subset", not "equal". |
| An invertible Bloom table of debits minus credits | Its size must be fixed from the number of lost transfers, which neither side knows. |
| Send each note's events to its sender's machine after the run | Exact, but it needs every machine alive and connected after a test that kills and partitions them. |
| Conserve tokens locally at every instant; per pair of machines, list net debits and credits by a short hash of the message id | Chosen. |

A hash collision adds two notes' debits and credits. Correct notes have credits at most debits, so a
collision cannot cause a false violation, and it hides a real one only if the other note lost tokens.
That is why 5 spare bits are enough, where a membership filter would need 10 or more.

Streams within one machine are checked there. For the others, each end sends its half with times in
seconds and a 13-bit fingerprint. Rounding both sides down preserves every "not before" in a correct
run. For files, the union of the intervals in which a machine held a title is all that the last-copy
rule needs, so that reduction is exact.

A run on one machine uses the same code: local checks, one reduction, a merge. Almost every
broken-history test runs both ways.

[A later change](bugs/reductions-miss-violations.md) widened both hashes. The sizes below precede it.

## Measurements

`ward`, seed 1, 4 days with one market: 750 devices and 22,952 notes. One simulated history was split
by village into 11 machines.

| | total | per note |
| --- | --- | --- |
| No files, asynchronous listening | 368 KB | 16 bytes |
| Files flowing, shared listening windows, 35 copies made per note | 554 KB | 24 bytes |

In the second, 489 KB are streams and token flows, 5 KB titles, and 60 KB devices, settings and
histograms. At that rate 2 million notes are 48 MB; this is an extrapolation. Every figure that the
merge computes equalled the single machine's. Split into 750 machines of one device, the first history
reduced to 3.3 MB, and `check` merged that in 1.3 s with a 256 MB heap.

Per-note results do not fit the budget, so equality of runs is shown by `commit_digest`, a sum over
devices of a hash of their commits.
