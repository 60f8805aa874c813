# A retraction ignored a colleague's reply from release 0.5.0

- **Found:** by a tester, on upgraded nodes.
- **Showed:** two members had replied under 0.5.0. One retracted her reply, and the referral became unanswered on both.
- **Cause:** that release states no `ANSWERED_BY` fact, so the recall saw no other reply.
- **Fix:** once a note has a recalled reply, each member derives the missing facts from her copies of the replies, at the recall and whenever she copies another. A migration would have missed colleagues who still run 0.5.0.
- **Cost:** 10 bytes for each such reply.
- **Test:** `FacilityAnsweredMarkTest.colleaguesReplyFromBeforeTheUpgradeKeepsTheMarkUntilItIsRetracted`.
