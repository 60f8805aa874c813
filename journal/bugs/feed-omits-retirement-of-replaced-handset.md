# The change feed omitted the retirement of a replaced handset

- **Found:** by a tester.
- **Cause:** `StandingWatcher` stored equal bytes for both standings.
- **Fix:** each has a code.
- **Cost:** the feed lists retired handsets' notes once more.
- **Test:** `StandingTest.changeFeedListsANoteWhoseReplacedHandsetIsRetired`.
