# Readdressed fragments exceeded the copy limit

- **Found:** by a tester. With a limit of 4, five devices stored one fragment.
- **Cause:** Each new sealed form got the whole limit, although carriers still held the old form's tokens.
- **Fix:** An old copy stays until the commit that replaces it, and the new one gets its tokens, or one if it is gone.
- **Cost:** A readdressed attachment has fewer carriers.
- **Test:** `AttachmentOutcomeTest.readdressedFragmentKeepsOnlyTheTokensThatAreStillAtItsSender`.
