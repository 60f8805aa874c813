# A colleague's decision overturned a nurse's with no alert

- **Found:** by a tester in a browser. A referral whose retraction the nurse had accepted became valid again, and stayed read.
- **Cause:** a rejection outranks a concurrent acceptance, and the merge told nobody.
- **Fix:** `OverturnedDecisions` lists each note whose known decision a member's record reverses. The app has a banner and a notice until the user dismisses it. Marking the note unread would not do: that mark is shared, so the colleague could clear it before the nurse has looked.
- **Cost:** a local table with one row for each such note, two API calls, and one more request in each of the app's polls.
- **Test:** `InvalidatedContentTest`.
