# One bad bit dropped the copy that awaited a second member

- **Found:** by a tester. A note that one member had became `unconfirmed`, and the damage report named nothing.
- **Cause:** The repair sealed again only notes and fragments without any receipt.
- **Fix:** It also does so for those that await a second receipt, with the tokens that are still at the sender.
- **Cost:** A member that has the first sealed form does not recognize the second by its id, and reads it again.
- **Test:** `FacilityAttachmentOutcomeTest.damagedSealedFormsAreRebuiltForTheSecondMember`.
