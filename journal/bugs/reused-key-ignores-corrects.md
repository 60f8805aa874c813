# A reused idempotency key ignored a dropped reference

- **Found by** a tester, on real nodes.
- **Showed:** a key that was used with `corrects` or `resend_of` got 201 without that field, so the client believed that it had saved an independent note.
- **Cause:** the check asked only whether the stored ids contain the stated ones.
- **Fix:** the first ids must be equal, and a resend is recorded.
- **Cost:** a row for each resend. Resends of earlier releases have none.
- **Test:** `SentCorrectionsTest`.
