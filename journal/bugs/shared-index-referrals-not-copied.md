# A member did not copy the referrals of the second worker with one index

- **Found:** by a tester, after a fork under 0.5.0. Each member lacked the earlier referral that only her colleague had. A hospital also named
  the wrong worker as the unverified author of such a referral that was sent onward.
- **Cause:** a shared index keeps the id that a device had first, so the other worker's signature never verified there.
- **Fix:** a copy, an attachment and an origin are verified with the keys of every id at the index (`OtherOwners`). The fact `SENDER_OWNER` records the signer,
  and gives the entry its name and standing. The streams stay apart, since their epochs differ.
- **Rejected:** storing the note under the worker's new index: the signed header, attachments and colleagues' facts all name the former one.
- **Cost:** 7 bytes in such a record. A copy that 0.6.0 has already refused comes again only when its record changes. A gap of the second worker,
  or a note that was deleted before it was copied, still shows the first one's name.
- **Tests:** the three of `SharedIndexTest` that call `deliverReferrals`.
