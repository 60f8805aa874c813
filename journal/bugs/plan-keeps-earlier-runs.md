# `plan` left an earlier plan's simulations in its output

A tester planned again with fewer simulations, and found results of the old programme under `runs/`.

**Cause.** Only a repeated run replaced its directory.

**Fix.** Every run directory that a plan can write is deleted first.

**Cost.** None.

**Test.** `PlanCommandTest.planDeletesOnlyTheRunsOfAnEarlierPlan`.
