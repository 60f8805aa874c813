# A forbidden first note ended the forwarder

- **Found:** by a tester of the fix for forbidden edits.
- **Showed:** one note got 403 or 404 before any post was accepted. The forwarder exited at each start, so no later referral of any sender was posted.
- **Cause:** three such answers were taken as proof of a wrong URL.
- **Fix:** with `--follow` the note is marked `failing` and retried, until another sender's note shows that the URL is right. A single run exits only after it has tried every sender.
- **Cost:** with `--follow`, a wrong URL shows in the log and under "Set aside", and no longer as an exit.
- **Test:** `ForwarderIsolationTest.followingForwarderOutlastsAForbiddenFirstNote` and `singleRunServesEverySenderBeforeItBlamesTheUrl`.
