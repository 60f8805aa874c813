# A revocation that became void was no conflict after any edit of that worker

- **Found:** by a tester. The stolen phone was a member again, and nothing said so.
- **Cause:** any valid entry with a higher version counted as a decision, even a concurrent one.
- **Fix:** only `keep`, after the laptop's revocation, or a withdrawal of the handset ends the conflict.
- **Cost:** none.
- **Test:** `LaptopMergeTest.voidRevocationIsAConflictUntilTheHandsetIsKept`.
