# A form that was never posted was marked as forwarded

**Found by** a tester. A gateway answered 502 to each authentication probe, and the form was then retracted.

**Cause.** The probe was part of the attempt, so its failure counted as a post that the server might have saved.

**Fix.** `EntrySender` negotiates authentication before it records the attempt.

**Cost.** None.

**Test.** `ForwarderFollowUpTest.formThatIsRetractedWhileItsProbesFailIsNotMarked`.
