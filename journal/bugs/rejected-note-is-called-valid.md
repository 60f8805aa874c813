# A rejected note was also called valid

- **Found:** by a tester in a browser. A note that was rejected with its retraction said "Do not act on it" above "The note is valid".
- **Cause:** the notice of a rejected retraction ignored the note's own state.
- **Fix:** it appears only on a note that is not quarantined, corrected or in doubt. A rejected note no longer says that its patient may need care.
- **Cost:** none.
- **Test:** `InvalidatedContentTest`.
