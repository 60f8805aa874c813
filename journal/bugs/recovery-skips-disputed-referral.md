# Recovery left out a referral that a thief had retracted

**Found by** a tester on real nodes.

**How it showed.** A clinic rejected the retraction of a revoked phone. Its only laptop was then replaced, and the successor copied the retraction but not the referral.

**Cause.** Recovery skipped each retracted note, whatever the retraction's verdict.

**Fix.** It copies the note if its sender may be revoked. Decisions are not copied, so a person decides again.
Copying every retracted note was rejected: the label is not signed, so a dismissed nurse could hide any referral that her colleague has yet to get.

**What stays.** A reader who learns of the revocation only after the session has skipped the note, and does not ask for it again.

**Cost.** No format changes.

**Tests.** `WithdrawnMemberTest.noteThatAThiefMayHaveRetractedIsCopied`, and `noteIsCopiedIfTheReaderLearnsOfTheTheftLater`, which is expected to fail.
