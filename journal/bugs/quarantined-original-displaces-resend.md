# A quarantined note made the only valid copy a repeat

- **Found:** by a tester. A restored member appended an original as quarantined, and its resend got `repeat_of` on every member.
- **Cause:** a note that [a restore had quarantined](fence-drops-last-held-back-copy.md) counted as shown.
- **Fix:** the first valid note of the request stays unmarked, whether it arrives before or after that original.
  The original names it in `repeated_as`, also once it is accepted.
- **Cost:** a third note of the request names the quarantined one in `repeat_of`.
- **Test:** `FacilityRepeatTest.quarantinedOriginalMakesNoRepeatOfItsResend`.
