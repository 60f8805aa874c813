# The upgrade changed a payload under its key

**Found by** a tester.

**Symptom.** A receiver stored a post of 0.4.0 without confirming it. The retry after the upgrade had fewer fields, got
422 and was set aside.

**Cause.** The [fix for changing payloads](retry-changes-payload-under-same-key.md) removed the mutable fields, which
receivers also read.

**Fix.** They are posted again. The cursor keeps their values from the first attempt until the entry is forwarded.

**Cost.** The cursor file has the sender's name and village for each unfinished entry. A cursor of 0.4.0 has no such
values, so [its retries take them from the first entry](retry-changes-other-webhooks-payload.md).

**Test.** `WebhookTest.repeatOfAPostOfThePreviousReleaseHasThatReleasesFields` and
`refusedEntryIsSetAsideUntilItIsRetried`
