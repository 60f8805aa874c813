# A push's advice revived a thief's phone

- **Found:** by a tester. A thief replaced an honest nurse's phone. The push said to run `--keep` "if the worker is honest", and his phone then read referrals.
- **Cause:** what matters is who has the phone. `--keep` also did not say which handset it enrols.
- **Fix:** for a replacement the push advises only `invite --replace`, and otherwise `--keep` only if the worker has that phone. `--keep` names each handset that it enrols, and how to undo that before a push.
- **Cost:** none.
- **Test:** `LateEnrolmentTest`.
