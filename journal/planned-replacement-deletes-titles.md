# A planned replacement deleted a publisher's titles

**Found by** a tester. `enroll --replace` prepared a new laptop, the old one published an hour later, and the next `push`
deleted that title.

**Cause.** [Timing by uptime](laptop-minutes-behind-deletes-titles.md) dated a replacement at its signing, however old.

**Fix.** Only a revocation is timed so. A replacement has its five-minute limit again, measured by uptime. Beyond that it
takes effect when the first device gets it.

**Cost.** If a stolen publisher is replaced without `revoke`, its entries before a late `push` stay. If a planned
replacement is pushed within five minutes, a title from those minutes is still discarded, as it looks like a thief's.

**Test.** `RevocationDateTest.replacementKeepsATitleFromBeforeAnyDeviceHadIt`.
