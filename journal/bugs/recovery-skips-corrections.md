# Recovery from a removed member left out versions of a referral

**Found by** a tester on real nodes.

**How it showed.** A correction and its retraction reached only a member who was then removed. Her colleague recovered the
retraction alone, and showed the first version as valid. A corrected note was not recovered either, so its photo was lost.

**Cause.** Recovery dropped all facts, and so left out each retracted or corrected note. Only a correction says what it replaces.

**Fix.** A corrected note and a retracted correction are recovered, with the ids of their corrections and retractions. Waiting for
the signed retraction would fail if the session ended first, or if the former member had deleted it.

**Cost.** No format changes. Those ids are not signed, so a former member with altered software could label a note that she
supplies as corrected, or as a retracted correction. She cannot label a note that the member already has.

**Test.** `SurvivingHolderTest.recoveredCorrectionMarksTheFirstVersionEvenIfItIsRetracted`.
