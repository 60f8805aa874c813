# A split form conflicts with its own deleted note

A tester submitted a form in two requests, deleted its delivered note, and repeated both. The second got 409.

**Cause.** A deleted note keeps only the digest of the first request, which includes that request's files.

**Fix.** The tombstone of a submission keeps `PartDigests` of its body and each file. A request that has only
those parts gets 201, however it divides them.

**Cost.** Four bytes for each part, in the optional tag 26. Someone with the data key can test a guess of the answers
without having the photos.

**Test.** `DeletedSubmissionTest.repeatOfASplitSubmissionSucceedsAfterItsNoteIsDeleted`
