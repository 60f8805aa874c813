# A wiped only member's receipt overtook the news of her wipe

- **Found:** by a tester. One carrier brought both. The sender deleted its copy, and gave no warning.
- **Cause:** Receipts precede reset notices in a session, and the sender decided at the first receipt.
- **Fix:** A session starts with the recent fences of every facility's only member. News that comes later
  [gives a warning](attachment-delivered-to-wiped-sole-member.md).
- **Cost:** About 75 bytes in each session, for a week after such a fence.
- **Test:** `SoleMemberTest.newsOfAWipePrecedesTheReceiptThatTheSameCarrierBrings`.
