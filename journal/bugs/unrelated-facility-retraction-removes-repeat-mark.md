# A facility got one referral twice with no mark

- **Found:** by a tester. A note to a ward was resent to a hospital, retracted there, and resent to the ward. It had no `repeat_of`.
- **Cause:** since [an earlier fix](resend-to-member-repeats-retracted.md), any retraction ended the search of the resend
  chain if either destination was a facility.
- **Fix:** it ends only if the two destinations have ever shared a device. Otherwise the resend takes the digest of an
  earlier, unretracted note that its destination may have. If there is none, it is a new request, as the sender's roster may be old.
- **Cost:** a resend reads its destinations' roster entries. If the sender does not know that a device has joined, and the
  first note reaches that device after the retracted one or never, `repeat_of` names the retracted one.
- **Tests:** `FacilityRecallTest.resendToAFacilityIsARepeatDespiteARetractionAtANonMember` and
  `resendToAMemberIsARepeatDespiteARetractionAtAnotherFacility`.
