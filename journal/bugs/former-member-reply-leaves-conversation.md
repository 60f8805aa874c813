# A removed member's reply left its conversation

**Found.** A tester removed a nurse from her facility while her reply travelled. The referral's conversation
omitted it.

**Cause.** `Conversations.findJoinableKey` tested only the present membership.

**Fix.** The outbox row stores the version of the destination's roster entry, and a reply joins if its sender
has been a member since then. Accepting every former member would let her join the conversations of later notes.

**Cost.** Optional tag 25 of an outbox row. For a note saved by 0.4.0, only present members count.

**Test.** `FormerMemberTest.replyJoinsOnlyTheConversationOfANoteSentBeforeTheRemoval`.
