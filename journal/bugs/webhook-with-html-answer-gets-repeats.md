# A webhook that answered with HTML got repeats

- **Found:** by a tester of the attempt to detect [static pages](static-page-counts-as-acceptance.md), on real nodes.
- **Showed:** a webhook whose page names the note got every referral twice. One that gives a GET the same page, or closes its connection, got the first referral without end and no later one.
- **Cause:** each new page with status 200 was compared with the answer to a GET, and its post was repeated.
- **Fix:** both steps are removed, since no comparison tells such a webhook from a portal.
- **Cost:** the earlier bug is open again. It takes a portal in front of a new cursor file or of a webhook that answers with pages, whereas this one took no fault.
- **Test:** `ForwarderIsolationTest.receiverThatAnswersWithAPageGetsEachNoteOnce`. The other tests of pages count requests again, instead of logged retries.
