# A new version of a form relabelled old referrals

A tester published version 2 of a form with its choices renumbered. A referral of version 1 then read "Negative"
instead of "Positive" in the app, `vikela inbox` and the archive.

**Cause.** A replaced form leaves the device, and `FormCatalog.findOrRequestForm` fell back to the newest version. No
reader showed `version_matches`.

**Fix.** Labels come only from the submission's own version. Otherwise every reader shows element names and raw
values, and says so. Only the form's title comes from another version.

**Cost.** Referrals of a replaced version lose their labels. `version_matches` now equals `form_available`.

**Test.** `AnswersTest.submissionOfAReplacedVersionHasItsRawValues`.
