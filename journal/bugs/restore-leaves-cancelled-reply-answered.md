# A restore left a referral answered by a cancelled reply

- **Found:** by a tester, with a backup from between the reply and its cancellation.
- **Cause:** The fence repeated the cancellation without updating the mark.
- **Fix:** It updates the mark as the first cancellation did.
- **Cost:** None.
- **Test:** `SenderRestoreTest.repeatedCancellationOfAReplyClearsTheAnsweredMark`.
