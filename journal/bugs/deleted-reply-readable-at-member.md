# A reply to another member was listed twice, and outlived its deletion

- **Found:** by a tester. The conversation had the reply as `in` and as `member`, and the second kept its text after the
  inbox entry was deleted.
- **Cause:** The reply's destination also stores the members' shared copy, which only its sender or the answered note's
  deletion erased.
- **Fix:** A conversation omits the copy if it has the inbox entry. Deleting that entry erases the copy on this member,
  and refuses one that arrives later. Other members keep theirs.
- **Cost:** A member stores a 9-byte key for each personal reply that she deletes.
- **Test:** `ReplyToMemberTest.deletionOfTheReplyErasesItsSharedCopyOnThatMemberOnly` and
  `FacilityConversationApiTest.listsAReplyToThisMemberOnceUntilItIsDeleted`.
