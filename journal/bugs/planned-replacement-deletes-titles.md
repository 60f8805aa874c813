# A planned replacement deleted a publisher's titles

**Found by** a tester. `enroll --replace` prepared a new laptop, the old one published an hour later, and the next `push`
deleted that title. After a first fix, a push within five minutes of the command still did.

**Cause.** [Timing by uptime](laptop-minutes-behind-deletes-titles.md) dated a replacement at its signing. The first fix
kept that for a prompt push, as a sign of a theft.

**Fix.** Only a revocation is timed so. A replacement takes effect when the first device gets it.

**Cost.** If a stolen publisher is replaced without `revoke`, its entries before the `push` stay. No device can
tell them from those of a planned replacement.

**Test.** `RevocationDateTest.replacementKeepsATitleFromBeforeAnyDeviceHadIt`. `RevokedPublisherTest` expected the
opposite of the same history; its thief now follows a revocation, or the first push.
