# An accepted note stayed quarantined on a member who copied it later

**Found by.** A tester.

**Symptom.** One member accepted a quarantined note. A colleague who copied it afterwards had no body, and her forwarder
skipped it.

**Cause.** The first row was copied with its quarantine flag and an acceptance count of 1, and only a rising count lifts
a quarantine.

**Fix.** A copy with an acceptance is appended as a message.

**Cost.** Nothing.

**Test.** `CopiedEntryTest.noteThatAColleagueAcceptedIsCopiedAsAMessage`.
