# A file that a later request added was not forwarded

**Found by** a tester.

**Symptom.** A file joined a submission after the clinic had forwarded it. The inbox listed it as complete, and no
receiver got it.

**Cause.** The forwarder forgot an entry once `attachments_pending` was false, but a later request need not be
announced.

**Fix.** The API marks such a file as `added`, and `InboxReview` reads the entries of the last 7 to 14 days again, in
slices between pages of new entries. A cursor record for every submission was rejected, since the cursor file is
rewritten whole.

**Cost.** Reviews take up to a twentieth of the device's time, and a run without `--follow` ends with one. An
unannounced file that arrives after its entry has left the window, which is longer than a submission's lifetime, is not
seen.

**Test.** `OpenRosaServerTest.unannouncedFileOfAForwardedFormFollowsOnce`
