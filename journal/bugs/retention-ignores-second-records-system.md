# Retention erased a note that a second records system had not had

**Found by.** A tester.

**Symptom.** One member forwarded to a webhook, and an absent one to an OpenRosa server. The first member's retention
erased a submission that only the webhook had.

**Cause.** All forwarders shared one `forwarded` mark.

**Fix.** A [shared scope](retention-erases-unforwarded-note.md) names its member, and a mark names each member with a
registered forwarder that has set it. Retention waits for each such colleague who is still a member. A mark that names
nobody, as from 0.4.0, stands for all.

**Cost.** 9 bytes in an entry for each forwarding member. Entries that a second forwarder skips with `--after` stay
until the forwarders are forgotten.

**Test.** `FacilityRetentionTest.memberKeepsANoteUntilEveryOtherMembersForwarderHasMarkedIt`.
