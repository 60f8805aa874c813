# An encrypted form's answers were left out

**Found by** a tester.

**Symptom.** An encrypted form with 31 photos got 201 without `submission.xml.enc`, which holds its answers, and neither
end named that file.

**Cause.** Files beyond the 31st were replaced by one unnamed entry, in request order.

**Fix.** No file is left out any more: 32 files are saved, and more are [refused](oversized-odk-file-dropped.md).

**Cost.** None beyond that refusal.

**Test.** `OpenRosaTest.encryptedAnswersAreSavedAsTheLastPermittedFile`
