# A wiped member's reply stayed `saved` on every member

- **Found:** by a review of the known limits, then shown on real nodes. After four lifetimes the reply was still
  `saved`, and no device would send it.
- **Cause:** A shared copy changed state only on word from its sender's outbox, which the wipe had destroyed.
- **Fix:** The signed copy states its time to live. A member shows it as `expired_unconfirmed` once that has passed
  since she stored it, which is never early. A receipt still overrides it. The referral keeps its `answered` mark, which
  records what a person did.
- **Cost:** Two optional tags in a shared reply. Copies that 0.4.0 signed have no time to live, and behave as before.
- **Test:** `MemberReplyTest.replyWhoseSenderWasWipedExpiresOnEveryMember`.
