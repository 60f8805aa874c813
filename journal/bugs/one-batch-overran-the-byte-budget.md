# One batch overran the byte budget

**Symptom.** In the outside check (seed 8050), a phone with a backlog and a fast network used 1.2 MB of a budget of 1 MB.

**Cause.** Bytes are charged once a batch is queued, and on a fast link a batch grows to 1 MiB.

**Fix.** On a billed network a batch takes at most an eighth of the rest of the budget.

**Test.** `DataBudgetTest.aBacklogOnAFastNetworkExceedsTheLimitByOneNoteAtMost`, which counted 1,112,321 bytes before.
