# A deleted onward referral stayed readable

**Found** by a tester. A member of two facilities deleted an onward referral. Its text stayed in the first note's
conversation, where its photo was `damaged`.

**Cause.** Only the deletion of a personal note erased the shared copy, but any deletion erased their common attachments.

**Fix.** The deletion of another sender's facility note also erases this device's copy, and refuses a later one.
The first facility's other members keep theirs.

**Cost.** A member of several facilities keeps a row of about 10 bytes for each deleted reply or copied tombstone.

**Test.** `TwoFacilityMemberTest.deletionErasesTheSharedCopyOnThisMemberOnly` and `sharedCopyIsRefusedAfterAColleaguesDeletion`.
