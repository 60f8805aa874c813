# An `elsewhere` entry for nine notes stays listed

- **Found:** by a tester, on real nodes. The app says that the notes are yet to be added, beside all nine.
- **Cause:** a run of over eight notes gets one entry, and `InboxLog` unlists only entries for a single position.
- **Open,** with no attempt yet.
- **Test:** `ElsewhereRunTest.entryForNineNotesIsUnlistedOnceTheyArrive`, which is expected to fail.
