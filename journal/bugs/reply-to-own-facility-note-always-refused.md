# The reply form under a member's own note always failed

**Found by** a tester.

**Symptom.** A member's note to her own facility offered a reply to herself, which the device refused.

**Cause.** Every inbox entry counted as answerable.

**Fix.** Her own notes have no form, as in the outbox. Addressing the facility was rejected, since a reply would mark the
note as answered.

**Cost.** None.

**Test.** `ReplyFormTest.ownNoteToTheOwnFacilityHasNoReplyForm`
