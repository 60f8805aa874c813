# A valid note was `repeat_of` a retracted one

- **Found:** by a tester. A resend was cancelled, its original retracted, and the cancelled note sent again.
- **Cause:** Only the direct original was checked for a retraction, and a cancelled note never has one.
- **Fix:** The check follows cancelled resends back to the last note that could leave.
- **Cost:** Resending a cancelled note scans the outbox.
- **Test:** `ResendTest.resendOfACancelledResendOfARetractedNoteIsNoRepeat`.
