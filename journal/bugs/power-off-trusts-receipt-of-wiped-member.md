# A sender that was switched off trusted the receipt of a wiped member

- **Found:** by a tester. The sender knew of the wipe, and still deleted its copy.
- **Cause and fix:** as for [the missing warning](power-off-hides-sole-member-loss.md). Rerouting uses the same stamp.
- **Test:** `SoleMemberTest.receiptFromBeforeAWipeDuringTheSendersOutageLeavesTheCopy`.
