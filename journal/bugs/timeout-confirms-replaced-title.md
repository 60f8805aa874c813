# The timeout confirmed a title whose replacement was forgotten

A tester's restored clinic met only an uninformed peer for two days, and showed a replaced chart as current.

**Cause.** [The counter](timeout-confirms-withdrawn-title.md) named only withdrawn titles.

**Fix.** It names replaced ones too. They are evicted first, so that a new edition of a course evicts no withdrawal.

**Cost.** One more write of the counter for each replacement. Such a form is not listed until its replacement returns.

**Test.** `ConfirmationTest.timeoutDoesNotConfirmATitleWhoseReplacementIsForgotten` and
`replacementsEvictNoWithdrawalFromTheCounterRecord`.
