# A valid note was a repeat of a retracted one, across another destination

- **Found:** by a tester. A note was resent to a hospital, retracted at the clinic, and resent to the clinic.
- **Cause:** the hospital's copy had the first note's request digest and no retraction, and passed the digest on.
- **Fix:** the last note of the chain that went to the same destination decides.
- **Cost:** nothing.
- **Test:** `ResendTest.resendThatReturnsToTheDestinationOfARetractedNoteIsNoRepeat`.
