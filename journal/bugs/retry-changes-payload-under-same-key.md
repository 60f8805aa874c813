# A retry changed the payload under its key

**Found by** a tester.

**Symptom.** A receiver that compares payloads answered 422 to each `--retry`, and never got the note's photo.

**Cause.** A note for one device was posted with all fields but a few, including `index`, `accepted_from` and names from
the roster.

**Fix.** The payload is a fixed list of immutable fields, as a facility's already was.

**Cost.** Receivers no longer get `index`, `device_epoch`, `device_incarnation`, `recovered`, `out_of_order`,
`accepted_from`, `sender_status`, `reply_to` or display names. `repeat_of` is a separate post.
[A later fix](upgrade-changes-payload-under-same-key.md) restored these fields.

**Test.** `WebhookTest.refusedEntryIsSetAsideUntilItIsRetried`
