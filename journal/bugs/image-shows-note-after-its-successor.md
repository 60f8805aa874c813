# A restored image showed a note after a later one

- **Found:** by the burn test, seed 90309 at `8622837a`. It was no mistake of the checker.
- **Trace:** the destination showed notes 1 to 11, and was restored to an empty image with its counter. Its witness had been restored too, so it did not fence.
  A carrier brought note 6, whose header omitted its receipted predecessors, and it was shown again. The sender was then restored to a time when note 1 was pending, and that followed.
- **Cause:** a header that omitted receipted notes did not let the destination see that it lacked them.
- **Fix:** that of [the missing fence](restored-device-without-witness-never-fences.md). The image fences itself at note 6, and shows neither.
- **Test:** `RestoredOrderTest`, which shows note 3 and then note 1 without that fix.
