# The app showed a late original without a warning

- **Found:** by a tester, as a regression of [the fix for members' marks](members-disagree-on-repeat.md). A nurse could act on a
  resend, and again on its original.
- **Cause:** the original has only `repeated_as`, which the app did not read.
- **Fix:** the app warns that a repeat arrived first, and says to keep the original.
- **Cost:** the entry has no Repeat badge, which would invite its deletion.
- **Test:** `FacilityRepeatTest` checks the field. No browser test checks the warning.
