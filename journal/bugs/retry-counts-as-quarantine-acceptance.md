# A retry counted as an acceptance from quarantine

**Found by** a tester. A thief's note was refused by a webhook and retried. The revocation then left it a message,
and it was posted.

**Cause.** Retries and acceptances share one count. For the same reason, a colleague's retry lifted a quarantine.

**Fix.** The marks also count the retries, and only the other acceptances lift or prevent a quarantine.

**Cost.** An optional field in the marks. A retry that 0.4.0 made or relayed still counts as an acceptance. An
acceptance that is concurrent with a colleague's retry may have to be repeated on the other members.

**Test.** `RetriedNoteQuarantineTest`
