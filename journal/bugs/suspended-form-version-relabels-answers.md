# A referral got the labels of another form with the same version

- **Found:** by a tester. A worker chose "Positive" in a form that was then suspended. The clinic published that version again with other choices, and read "Negative".
- **Cause:** the checks for a reused version did not see suspended entries.
- **Fix:** they do. Publishing is refused, and if both exist, answers show raw values.
- **Cost:** a thief can use up a version number.
- **Test:** `FormVersionsTest.versionOfASuspendedFormStaysInUse`.
