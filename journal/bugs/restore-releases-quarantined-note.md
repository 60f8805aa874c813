# A restore releases a quarantined note

**Found by.** A tester.

**Symptom.** A backup from between a thief's note and the revocation's arrival made the note a message again, and it was
forwarded.

**Cause.** Only new entries were compared with the counter.

**Fix.** The counter has each named revocation's date, and a fence repeats its quarantine.

**Cost.** A note that was read or accepted only after the backup needs acceptance.

**Test.** `ForgottenRevocationTest.restoreKeepsALateQuarantine`.
