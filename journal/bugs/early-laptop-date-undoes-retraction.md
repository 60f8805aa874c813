# An early date on the laptop made a retracted referral valid

A tester revoked a sender on a laptop that was a day behind. Her earlier retraction was quarantined, and ceased to
apply.

**Cause.** The late quarantine trusted the revocation's date. That is safe for a note, but not for a retraction.

**Fix.** Every revocation now has [a cutoff by age clocks](laptop-clock-deletes-library.md), and only a retraction that
arrived after it is quarantined. The check repeats if a peer reports an earlier cutoff.

**Cost.** A row, and a few bytes in a session, for each revocation. After the laptop's reboot,
[the date counts again](reboot-keeps-stolen-retraction.md).

**Test.** `RevocationTest.earlyDateOfTheAuthorityUndoesNoRetraction` and
`retractionAfterThePushToAnotherDeviceCeasesToApply`, and `retractionBeforeALateFirstPushCeasesToApply`.
