# Retracting one reply cleared `answered` despite a deleted one

- **Found:** by a tester. The other reply had been delivered, and then deleted from the outbox.
- **Cause:** Tombstones of own and shared replies did not say what they answer. So retracting a deleted reply also left
  the mark set.
- **Fix:** Both keep the answered id. A deleted reply counts if it was delivered.
- **Cost:** That of [the outbox's](retraction-hits-correction-after-deletion.md) and [the shared
  reply's](deleted-retraction-revives-shared-reply.md) new tags.
- **Test:** `MemberReplyTest.deletedReplyKeepsTheMarkUntilItIsRetracted`.
