# An abandoned branch's replacements withdraw the new handset

**Found by** a tester. Its referral ended `undeliverable`.

**Cause.** `Revocations.findForkedReplacement` compares generations, so the abandoned branch's second replacement
withdraws the restored programme's first.

**Fix on the devices.** A replacement of another branch spares a replacement handset that was enrolled at the same or a higher version,
since that branch cannot have had it.

**Cost.** If both branches enrolled one key at different versions, the other branch's next replacement can miss it.

**Still open** if the other branch's entry has the higher version. It names neither the previous key nor its branch, so the same bytes
replace a handset that both branches had, which must be withdrawn. They can reach a device alone, and a withdrawal is final.

**Fix on the same machine.** The programme [refuses to change an outdated roster](restored-roster-reattributes-referrals.md).
The tester's case stops at that refusal.

**Test.** `LongerBranchTest.earlierReplacementsOfAnotherBranchWithdrawNoNewHandset` and
`replacementOfAnotherBranchWithdrawsASharedReplacement`. `earlierReplacementAtAHigherVersionWithdrawsNoNewHandset` is expected to fail.
