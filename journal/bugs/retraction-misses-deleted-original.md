# Retracting a resend left its deleted original valid

- **Found:** by a tester. At the clinic, only the repeat had `retracted_by`.
- **Cause:** The search for the earlier notes of a resend chain skipped tombstones.
- **Fix:** It includes them, and [compares their digests](retraction-hits-correction-after-deletion.md).
- **Cost:** None.
- **Test:** `ResendTest.retractionCoversOnlyTheRepeatsAmongDeletedNotes`.
