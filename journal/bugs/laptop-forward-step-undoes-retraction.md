# Correcting the laptop's date forward between `revoke` and `push` undoes a genuine retraction

**Found by** a tester and a review, as a regression of [detecting a pause](laptop-clock-step-skips-quarantine.md). An unread retraction that
arrived after the revocation's early date, but before its signing, was quarantined. It applies again once a person accepts it.

**Cause.** The laptop's date has advanced by more than its uptime, so the cutoff is not measured, and the early date decides.

**Open.** A laptop that was paused for the length of the step sends the same boot id, uptimes and dates. There the retraction is a
thief's. Trusting the uptime, as the earlier code did, keeps that one valid, and a thief's notes too, which is worse.

**Test.** Three tests of `EarlySigningDateTest` are expected to fail: with a push, a restore and a carrier.
`CorrectedDateTest.retractionBeforeAForwardCorrectionOfTheAuthorityNeedsAcceptance` shows the recovery.
