# A sender warned of a note that the only member had again

- **Found:** by a tester. The note reached the wiped member in its grace period, and stayed `loss_suspected`.
- **Cause:** she signed a sole receipt only within one lifetime after her fence.
- **Fix:** she also signs for the length of the grace period.
- **Cost:** more sole receipts, for up to three days.
- **Test:** `SoleMemberTest.deliveryInTheGracePeriodGetsASoleReceipt`.
