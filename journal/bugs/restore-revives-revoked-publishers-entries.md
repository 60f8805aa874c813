# A restore revives a thief's alert and title

A tester restored a backup from before they were discarded. After one uninformed peer, they had no mark.

**Cause.** The restore undid the revocation. Only imported pages were checked against the counter, and not stored ones.

**Fix.** The counter's [copy of the roster](restored-member-trusts-revoked-member.md) restores the revocation with its cutoff,
so the load discards them again. A restore sets the age clock back, so the copy has the cutoff's age and the hardware
clocks. After a reboot, the time since then counts only toward the estimate.

**Cost.** After a reboot, a restored device tells its peers a later cutoff than it applies itself.

**Test.** `RevokedPublisherTest.restoreRevivesNoDiscardedEntry`.
