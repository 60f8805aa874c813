# A restart dropped the spare token of a placeholder

- **Found:** by a test, after a tester's lead. It took a restore that repeated a cancellation, and then a restart.
- **Cause:** The placeholder took over the note's tokens without the flag that the fence had kept them, so the next load
  reduced them to one.
- **Fix:** A new sealed form of an earlier incarnation gets that flag.
- **Cost:** None.
- **Test:** `SenderRestoreTest.placeholderOfARepeatedCancellationKeepsItsSpareTokenAcrossARestart`.
