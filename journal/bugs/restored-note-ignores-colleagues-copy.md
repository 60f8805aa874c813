# A restored note stayed quarantined although a colleague had it as a message

- **Found:** by a tester, as a regression of [keeping held-back notes](fence-drops-last-held-back-copy.md). The members first met
  after the note's grace period, so one of them never forwarded it.
- **Cause:** a colleague's copy replaced a restored note only until that note had an entry.
- **Fix:** the entry records the reason for its quarantine. A colleague's unquarantined entry appends its successor, as an
  acceptance would, unless the sender may be revoked.
- **Cost:** optional tag 20 of an entry, stored and copied. Release 0.4.0 drops it, so a copy through such a member needs a person's acceptance.
- **Tests:** `RestoredMemberTest.validCopyOfAColleagueEndsTheQuarantineOfARestoredNote` and `restoredNoteOfARevokedSenderStaysQuarantined`.
