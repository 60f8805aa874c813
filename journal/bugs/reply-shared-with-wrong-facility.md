# A reply was shared with the wrong facility

**Found** by a tester. A member of a clinic and a hospital answered the clinic's onward referral to the hospital.
Her reply went to the clinic's members, and not to the hospital's.

**Cause.** She had that referral both as a hospital note and as the clinic's shared reply, and `shareReply` preferred the copy.

**Fix.** A facility note from another sender takes precedence over its shared copy. A follow-up or retraction of her own
onward referral stays with the facility that shares it.

**Cost.** None.

**Test.** `TwoFacilityMemberTest.replyIsSharedWithTheFacilityOfTheAnsweredNote`.
