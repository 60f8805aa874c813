# A late receipt from a lost member gave `single_member`

- **Found:** by a tester. The only member that had a referral was revoked. Its receipt reached the sender after expiry,
  and the note was `single_member` with no warning.
- **Cause:** Once the copy was gone, only the present member count decided. A receipt from before a known wipe of an
  only member was trusted in the same way.
- **Fix:** A first receipt ends the note only if the facility is not known to have lost a disk since it was saved.
  Otherwise it takes a [sole receipt](sole-member-gives-false-loss-warning.md).
- **Cost:** None.
- **Test:** `SoleMemberTest.lateReceiptOfARemovedMemberLeavesAWarning` and `receiptFromBeforeAKnownWipeLeavesTheCopies`.
