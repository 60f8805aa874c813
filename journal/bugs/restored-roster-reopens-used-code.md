# A restored roster reopened a used code

A tester restored an older `roster.bin`, and enrolled a second device with a used code.

**Cause.** Only the roster recorded the use.

**Fix.** The invitation records it too, after the roster is saved. Restoring both files still reopens the code until it
expires; the next `push` then [reports the fork](push-ignores-forked-roster.md).

**Cost.** One more file write for each enrolment. `invitations.json` has a new field, so 0.4.0 cannot read it.

**Test.** `EnrolmentServerTest.restoredRosterReopensNoUsedCode`.
