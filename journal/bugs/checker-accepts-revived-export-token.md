# `vikela check` accepted two kinds of revived token

- **Found:** by a review of the rule that lets a restored note keep a spare token.
- **Cause:** The rule missed a spare token that had left in a note file, and covered fragments too.
- **Fix:** A drop from two tokens to one counts as spent, and a fragment may keep only one. The device records each such
  drop in its counter, as the history does not tell an export from a discard.
- **Cost:** A counter sync when a cursor report discards the last spare token of a note.
- **Test:** `CopyLimitCheckTest.detectsAnExportedTokenThatARollbackRevived` and
  `detectsASpareTokenOfAFragmentAfterARollback`.
