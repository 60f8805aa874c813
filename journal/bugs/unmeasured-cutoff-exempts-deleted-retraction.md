# A thief's deleted retraction applies if the laptop rebooted before the push (open)

**Found** by a test, with and without [the age stamp](wrong-date-misjudges-deleted-retraction.md). A thief's retraction arrived
between `revoke` and the first `push`, and a member deleted it. It hid the referral on a colleague who had the revocation.

**Cause.** After the laptop's reboot the cutoff is unmeasured, and is the time of the push. A live row is then also compared with
the revocation's date; `isTombstoneAfterRevocation` uses only the cutoff.

**Fix.** None was attempted. A comparison with that date would withhold genuine deleted retractions if the laptop's date is
behind, and a tombstone cannot be accepted.

**Test.** `CorrectedDateTest.unmeasuredCutoffExemptsNoLaterDeletedRetraction` is expected to fail.
