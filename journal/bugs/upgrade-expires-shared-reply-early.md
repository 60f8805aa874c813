# An upgrade expired a shared reply early

- **Found:** by a tester. A reply that a member had copied on 0.4.0 was `expired_unconfirmed` right after her upgrade.
- **Cause:** Her row had no storage time, and the default of 0 made the reply as old as her device.
- **Fix:** A row with no storage time does not expire by itself.
- **Cost:** Such a copy changes state only on word from a colleague, as in 0.4.0.
- **Test:** `MemberReplyTest.replyStoredWithoutATimestampDoesNotExpireEarly`.
