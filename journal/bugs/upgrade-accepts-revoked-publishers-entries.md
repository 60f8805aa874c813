# A revoked publisher's later entries pass through release 0.4.0

**Found by** a tester. A stolen handset's withdrawal reached a relay on 0.4.0, and from it a clinic that knew of the
revocation.

**Cause.** That release stores and sends no release times, so its earlier and later entries are indistinguishable:
the relay sends the same bytes whether the handset signed them before the revocation or after it.

**Fix.** None; the bug is open. Refusing undated pages was tried, and [lost genuine
titles](old-release-titles-refused-after-revocation.md).

**Cost.** The protection against a stolen publisher is complete only once all relays have upgraded.

**Test.** `RevokedPublisherTest.laterEntriesAreRefusedFromARelayWithoutReleaseTimes`, expected to fail
