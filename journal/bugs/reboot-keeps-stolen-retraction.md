# A reboot kept a thief's retraction in force

**Found by** two tests of known issues. The retraction came between `revoke` and the first `push` of a laptop that had rebooted,
or reached a clinic whose date was behind, and which rebooted before it heard of the revocation. A third test showed the same if the
revocation's carrier was switched off on its way.

**Cause.** A retraction was quarantined only if age clocks proved it later than the revocation. After such a reboot the order is
unknowable: [an early date on the laptop](laptop-minutes-behind-deletes-titles.md), or a clinic's clock that stood still, gives the same
readings for a genuine retraction.

**Fix.** The two errors are not equal. A retraction that is wrongly in force hides a referral, and nobody can undo it. One that
is wrongly quarantined is listed, and a person accepts it. So a retraction is now quarantined whenever a note would be, unless it
arrived before a *measured* cutoff: one that monotonic clocks have counted from the signing, with no outage. Without one, the
sender's own date counts against it too.

**Cost.** One optional field of a cutoff, stored and sent. A genuine retraction that is unread and not forwarded needs acceptance if
the clinic's clock stood still, or if the laptop's date was behind its sender's or the clinic's and the cutoff is unmeasured. That includes a revocation from a laptop
without Linux, or through release 0.4.0. Until then its referral looks valid. `uncountedOutageUndoesNoEarlierRetraction` required the
opposite for the same readings, and is now `retractionBeforeAnUncountedOutageNeedsAcceptance`.

**Still open.** If the cutoff is unmeasured, and both the clinic's and the thief's dates precede the revocation's, every reading equals that of a
genuine retraction under correct clocks. Quarantining it would undo every unread retraction at each such revocation.
`LateQuarantineTest.backdatedRetractionCeasesToApplyAfterTheAuthoritysReboot` is expected to fail.

**Test.** `LateQuarantineTest.laterRetractionCeasesToApplyAfterAReboot`;
`RevocationTest.retractionBeforeTheFirstPushOfARebootedAuthorityCeasesToApply`,
`retractionBeforeARebootedAuthoritysPushToAnotherDeviceCeasesToApply` and `retractionWhileTheRevocationsCarrierWasOffCeasesToApply`.
