# Retracting a wrong note also retracted its deleted correction

- **Found:** by a tester. "Give 5 mg" was resent for "Give 50 mg" and deleted, and both then had `retracted_by`.
- **Cause:** An erased note counted as a repeat of any note in its resend chain.
- **Fix:** A tombstone keeps `in_reply_to` and 32-bit digests of the body and attachments, and those are compared.
  Without them, two notes are the same only if their requests' digests are.
- **Cost:** Outbox tag 27: 7 bytes, 8 more for a reply and 4 for each attachment. A note that 0.4.0 erased has to be
  retracted by its own id.
- **Test:** `ResendTest.retractionCoversOnlyTheRepeatsAmongDeletedNotes`.
