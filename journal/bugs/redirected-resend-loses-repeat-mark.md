# A destination got one referral twice with no mark

**Found by** a tester.

**Symptom.** A note was retracted at a clinic, and resent to a hospital, the clinic and the hospital. The last had no
`repeat_of`.

**Cause.** The third note took a new request digest, and the fourth inherited it.

**Fix.** An unchanged resend takes the digest of the last note to its own destination.

**Cost.** None.

**Test.** `ResendTest.resendRepeatsTheLastNoteToItsDestinationDespiteARetractionElsewhere`
