# A new form version removed the labels of earlier referrals

**Found by** a tester.

**Symptom.** "Malaria test: Positive" became "answer: 1" once version 2 was published.

**Cause.** Labels come only from a submission's own version, whose file is deleted when it is replaced.

**Fix.** Table 53 gets a compressed copy at the first use of a form's labels. That alone missed unread referrals, so
`FormArchiver` also writes it in the commit that deletes the file. A replaced or expired version is read from that copy.

**Cost.** One row of at most 1 MiB for each version that the device has had, which is never deleted.

**Test.** `ReplacedFormTest`. `AnswersTest.submissionOfAReplacedVersionHasItsRawValues` now uses a device that never had
the version.
