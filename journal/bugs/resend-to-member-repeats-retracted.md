# A resend to a member repeated a retracted facility note

**Found by** a tester.

**Symptom.** The only valid referral had `repeat_of`.

**Cause.** The search for a retraction skipped other destinations, but a member's inbox also has her facility's notes.

**Fix.** A retraction also counts if either destination is a facility.

**Cost.** Membership is not compared, since it changes. So a note lacks `repeat_of` if it returns to a destination after
a retracted resend to another, and either is a facility.

**Test.** `FacilityRecallTest.resendToAMemberIsNoRepeatOfARetractedFacilityNote` and
`resendToAFacilityIsNoRepeatOfItsMembersRetractedNote`
