# A wrong date decided whether a deleted retraction is shared (open)

**Found** by a tester, in two forms. A member's date was two hours behind when a thief's retraction arrived, and she deleted it.
It then hid a valid referral on a colleague who already had the revocation. With her date ahead, a genuine deleted retraction was withheld.

**Cause.** `InboxRow.encode` drops the age stamp of a tombstone, so only its arrival date is compared with the cutoff.

**Test.** `CorrectedDateTest.forwardCorrectionExemptsNoLaterDeletedRetraction` and
`backwardCorrectionWithholdsNoEarlierDeletedRetraction` are expected to fail.
