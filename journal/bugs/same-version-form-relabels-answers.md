# Other content under the same version relabelled old referrals

A tester renumbered a form's choices and kept its version. An old "Positive" became "Negative", with `version_matches`
true.

**Cause.** A submission names only an id and a version, and the reader took any file with those for the form.

**Fix.** Publishing refuses other content under a used id and version. Publishers out of range of each other, and
catalogs of 0.4.0, can still have two such files, so a version whose content key two titles have had supplies no
labels.

**Cost.** An edit needs a new version. Forms of 0.3.0 needed [a further fix](reused-version-without-content-key.md).

**Test.** `FormVersionsTest.otherContentUnderAUsedVersionIsRefused`,
`AnswersTest.submissionHasItsRawValuesIfAnotherFileHasHadItsVersion`.
