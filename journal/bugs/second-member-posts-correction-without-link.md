# A second member posted a correction without its link

- **Found:** by a tester, on real nodes.
- **Showed:** after the original was deleted, the second member posted a correction from the API without `deprecatedID`, and got a false 409 or made a second record.
- **Cause:** only the first member's ledger and the erased payload had the original's `instanceID`.
- **Fix:** the tombstone keeps that id, and the API shows it as `instance_id`. Recording it in each ledger would miss a forwarder that was stopped at the time.
- **Cost:** 44 bytes in a form's tombstone, in a field that earlier releases ignore, and one XML parse for its erasure. An id that is no UUID may be computed from the answers, so it is still erased.
- **Test:** `CorrectedFormTest.forwarderThatNeverSawADeletedOriginalPostsItsCorrectionAsAnEdit`.
