# An abandoned branch's replacements withdraw the new handset

**Found by** a tester. Its referral ended `undeliverable`.

**Cause.** `Revocations.findForkedReplacement` compares generations, so the abandoned branch's second replacement
withdraws the restored programme's first.

**Open** once [the roster has forked](restored-roster-reattributes-referrals.md). No fix on the devices was tried.

**Test.** `LongerBranchTest.earlierReplacementsOfAnotherBranchWithdrawNoNewHandset`, expected to fail.
