# A retraction cleared the mark of a colleague's reply

- **Found:** by a tester. A test showed the reverse too: a referral stayed `answered` after two members had each
  retracted their reply while apart.
- **Cause:** The mark was decided once, from the replies that the retracting member knew.
- **Fix:** A member with a recalled reply decides again whenever she copies a reply or retraction for that note.
- **Cost:** That overrides a change of the mark by hand since the recall.
- **Test:** `MemberReplyTest.colleaguesReplyOutranksAConcurrentRetraction` and
  `concurrentRetractionsOfAllRepliesClearTheMark`.
