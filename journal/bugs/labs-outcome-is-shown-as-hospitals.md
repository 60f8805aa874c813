# A lab's outcome was shown as the hospital's

**Found by** a tester, on separate processes. Its author was a member of both.

**Cause.** A colleague of the onward note's sender took the first destination that had the author as a member.

**Fix.** Every status about an onward note names that note, and is relayed only for it.

**Test.** `OnwardUpdateTest.outcomesOfAMemberOfTwoDestinationsKeepTheirAddresses`.
