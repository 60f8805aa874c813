# After a repeated replacement, notes did not reach the new handset

**Found by** a tester. A restored programme had replaced one handset again.

**Cause.** Both handsets have one generation, so the second waits for a note that the first one got.

**Open** once [the roster has forked](restored-roster-reattributes-referrals.md).

**Fix on the same machine.** The programme [refuses to change an outdated roster](restored-roster-reattributes-referrals.md).
The tester's case stops at that refusal.

**Test.** `LongerBranchTest.repeatedReplacementGetsItsNotes`, expected to fail.
