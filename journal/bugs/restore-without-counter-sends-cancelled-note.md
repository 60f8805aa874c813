# A sender that is restored without its counter sends a cancelled note

- **Found:** by a review.
- **Cause:** Only the store and the counter record a cancellation, and both are lost.
- **Fix:** None is possible. Take two histories that save a note, make a backup, and lose store and counter before any
  contact. In one, the note is cancelled after the backup. The restored device and all peers are equal in both. The
  other history requires it to send a saved referral, so it sends the note in both. Holding every restored note for a
  person's decision would stop the referrals of an unattended node.
- **Cost:** The note arrives, and has to be retracted.
- **Test:** `KnownSendingIssuesTest.cancellationOutlivesARestoreWithoutTheCounter` is expected to fail.
