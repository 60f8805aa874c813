# `push` ignored a forked roster

A tester restored a `roster.bin` that was one edit old, revoked a handset and pushed. Both commands exited with 0, and
the revoked handset's note was shown.

**Cause.** The import skipped every version that the device had, without comparing the entries.

**Fix.** `PUT /v1/roster` first compares all entries that both sides have, a page at a time, and answers 409 with the
first version that differs. Comparing only the last one would miss a fork, since the same change gives the same entry on
both branches. Importing the later entries anyway was rejected: a branch can give an index to another device. Devices
that got different branches [exchange only their revocations](forked-roster-misses-revocation.md).

**Cost.** A push reads the whole roster once more.

**Test.** `RosterPushTest`.
