# A restored worker kept instructions that the clinic had corrected

- **Found:** by a tester, on real nodes. Restored from an eight-day-old backup, she showed "500 mg" for good, and the clinic "50 mg".
- **Cause:** news of her fence repeated only the statuses that had not expired, which takes 7 days.
- **Fix:** it also repeats the outcomes of her latest 1,024 listed notes that have one. Older and deleted ones are not repeated, nor are any by a member whose disk is full.
- **Cost:** up to that many statuses from each member after a restore or a wipe, which the clinic cannot tell apart.
- **Test:** `RepeatedStatusTest.restoredSenderGetsAnOutcomeWhoseStatusHasExpired`.
