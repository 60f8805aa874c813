# A note that the only member had was reported as probably lost

- **Found:** by a tester. A note for the earlier key reached the only member's new handset, and ended `loss_suspected`.
- **Cause:** A first receipt does not say which disk issued it, so the sender awaited a second, which one member cannot
  give.
- **Fix:** An only member signs a sole receipt for a note that has an earlier key, or may precede her fence. It travels
  as a second receipt, and gives `single_member`.
- **Cost:** One more rumor for each such note. It has its own signature purpose, so 0.4.0 ignores it and never takes it
  for `confirmed`.
- **Test:** `SoleMemberTest.replacementHandsetConfirmsANoteForTheEarlierKeyThroughACarrier`.
