# A sole receipt from before a known wipe ended its note

- **Found:** by a tester. The note became `single_member` with no warning, and the member's inbox stayed empty.
- **Cause:** The receipt named its signer, but not her disk.
- **Fix:** Its signature covers her incarnation. A device that knows a later one ignores it, and carries the note again.
- **Cost:** A device that has not heard of her latest fence ignores her new receipts too. Release 0.4.0 has no sole receipts.
- **Test:** `SoleMemberTest.soleReceiptFromBeforeAKnownWipeEndsNoCopy`.
