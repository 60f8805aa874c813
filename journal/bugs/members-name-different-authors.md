# Members named different authors of one `handled` status

**Found by** the outside check, seed 8047, for as long as notes stalled in that run. The run's stores were not examined.

**Not reproduced.** Each member that learns of a mark with no statement, as from release 0.5.0, states `handled` herself. The statements have one id,
and a merge keeps the earliest. So members differ until they have exchanged records, and then agree.

**Test.** `StatusAgreementTest` compares whole statuses after histories of marks, deletions, skewed clocks, wipes, restores, upgrades
and summaries without facts. It reduces records as 0.5.0 does, and runs neither that release nor the migration. Members agreed in each history that was run, about 150.

**Left as it is.** The author of a mark that was set on 0.5.0 is the first upgraded member who learned of it.
