# A valid personal note was posted as a repeat of its retracted resend

**Found** by a tester. A note to a nurse was resent to her facility, and the resend was retracted. Her forwarder then posted
the valid note as its `repeat`.

**Cause.** `repeated_as` [omitted an index](corrected-note-repeats-retracted-note.md) only if the listed note was retracted.

**Fix.** It also omits it if the original is retracted and had another destination.

**Cost.** A `repeat` that was posted before the retraction is not withdrawn. Either note can be retracted later, so no direction
of the link avoids that, and without a link one inbox would have an unmarked duplicate.
The receiver can still tell which note is valid: it gets both notes with their destinations, and a retraction that names only one.
[The manual](../../docs/records-systems.md#webhooks) states that rule for a `repeat`.

**Test.** `RedirectedResendTest.retractedFacilityResendIsNoOriginalOfAPersonalNote`.
