# The counter lacked older revocations

A tester revoked a handset under 0.3.0, upgraded the clinic and wiped its store. The stolen handset's note was not
quarantined.

**Cause.** A revocation entered the counter only when it arrived. A new machine's counter had the same gap.

**Fix.** Each load records the store's latest revocation.

**Cost.** None.

**Test.** `ForgottenRevocationTest.storedRevocationEntersACounterThatLacksIt`.
