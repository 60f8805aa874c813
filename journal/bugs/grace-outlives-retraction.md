# A note outlived its retraction in the grace period

- **Found:** by a tester. A carrier had both. On day 4 he delivered only the note, which a member showed as valid.
- **Cause:** the grace period was new, and a retraction still had only the lifetime of its note.
- **Fix:** a retraction to a facility lives for the note's lifetime and grace period.
- **Cost:** later notes can wait three days longer for a retraction that is lost. A sender that runs 0.4.0 still uses
  the shorter lifetime.
- **Test:** `ExpiredNoteRecoveryTest.retractionOutlivesTheGracePeriodOfACarriedNote`.
