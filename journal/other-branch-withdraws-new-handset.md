# An abandoned branch's replacements withdraw the new handset

**Found by** a tester. Its referral ended `undeliverable`.

**Cause.** `Revocations.findForkedReplacement` compares generations, so the abandoned branch's second replacement
withdraws the restored programme's first.

**Open** once [the roster has forked](restored-roster-reattributes-referrals.md). No fix on the devices was tried.

**Fix on the same machine.** The programme [refuses to change an outdated roster](restored-roster-reattributes-referrals.md).
The tester's case stops at that refusal.

**Test.** `LongerBranchTest.earlierReplacementsOfAnotherBranchWithdrawNoNewHandset`, expected to fail.
