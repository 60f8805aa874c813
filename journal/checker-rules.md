# What the checker may conclude

## Missing history

A destroyed machine takes its history with it, and then a correct run shows notes that nobody saved
and tokens that nobody debited. Calling those violations makes a fault test useless; ignoring them
lets an empty directory pass.

Each finding is therefore of one of two kinds. One that rests on present records (a note shown twice,
a gap before expiry) is always a violation. One that rests on an absent record is a violation only if
the devices concerned have complete histories; otherwise it is counted as unchecked, and the verdict is
`INCOMPLETE` with exit status 1. Completeness is proved, not assumed: commits carry consecutive
ordinals, and a device's final totals mark its end.

## Progress

Ages are lower bounds, so a report may be late by an amount that no constant bounds. A fixed allowance
large enough for a device that crashes often would hide a lost timer on all the others. The allowance
is [at most](bugs/reductions-miss-violations.md) one hour and 0.1% of the lifetime, plus, per fault, the downtime and the time since the device's last
recorded commit.

The first version applied the same allowance to carriers' expired copies, and reported 48 violations
on the first `tiny` run. The checker was wrong: carriers sweep every four hours, and no promise says
when they free flash. A carrier gets twelve hours: four until its sweep, and eight until an empty device commits. Four
alone failed a correct run, whose carrier made no commit after it held its last copy. Reports and held-back notes keep
the strict limit.

An inexact age estimate goes unchecked only if a device that held the note had its clock stepped.

## Evidence that it finds faults

Besides the broken histories in the tests, `caching=lru` with no pinned publisher is a really broken
device. On `tiny` (21 days, 60 titles, 1 GB caches) the checker reported 31 deletions by publishers and
8 of last copies, the same number as titles lost. With the default policies it reported none on
`clinic` with 5,000 random faults and no files, and none on five seeds of `tiny` with files, 300 MB
caches and 40 to 1,000 faults. Those runs did lose 1 to 24 of 30 titles, to wipes and rollbacks of
their last holders, which is why `summary.json` counts that cause separately.
