# An oversized ODK file got 201

**Found by** a review of the documented limits.

**Symptom.** A form with a photo over 1 MiB got 201, so Collect marked it as sent and could delete it. The photo was
saved nowhere.

**Cause.** The [first design](../odk-submissions.md) sent the rest, and named the file only in the text of a success.

**Fix.** `SubmissionLimits` refuses the request with 413 before anything is saved. The message names the file, Collect's
image size setting, and the Vikela note as the way for an urgent case. Carrying such photos was rejected: a 0.4.0
destination treats a descriptor over 1 MiB as malformed, and a note's files are on a phone's heap during its commit.

**Cost.** The answers of such a form no longer travel without the photo. The worker must fill in the form again.

**Test.** `OpenRosaTest.submissionOverALimitIsRefusedAndSavesNothing` and
`laterRequestThatExceedsTheLimitOfItsNoteIsRefused`

The original script waits for the form at the clinic even after a refusal, so it now times out.
