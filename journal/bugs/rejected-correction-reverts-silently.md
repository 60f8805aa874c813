# A colleague's rejection of a note that was read showed no banner

- **Found:** by a tester, in a browser.
- **Showed:** a nurse read a correction before she knew of its sender's revocation, and a colleague rejected it. The earlier version became valid again, with no banner and nothing unread.
- **Cause:** `OverturnedDecisions` required an earlier explicit decision, and a note that is valid by being read has none.
- **Fix:** a note or retraction that was read or forwarded as genuine counts as accepted. If the correction is deleted, the banner leads to the version that it replaced.
- **Cost:** no change of format. Every member that knew of the reading gets the banner.
- **Test:** `OverturnedDecisionTest`.
