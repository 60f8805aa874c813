# A routine correction silenced an unseen urgent note

- **Found by** a tester, on real nodes.
- **Showed:** a correction without `--urgent` ended the clinic's reminders and the worker's overdue warning.
- **Cause:** a replaced note hands both to its correction, and a routine note has neither.
- **Fix:** a correction of an urgent note is urgent, as a retraction is.
- **Cost:** more urgent traffic. A correction cannot lower a referral's priority.
- **Test:** `SentCorrectionsTest`. `CorrectionWorkload` now counts a note by the priority with which it was saved.
