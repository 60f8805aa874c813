# A member dropped the fragments of a reply to her, and issued their receipts

- **Found:** by a tester. The photo was `delivered` at its sender and had 0 bytes at its destination, which had got the
  reply's shared copy first.
- **Cause:** The reply and its shared copy use one attachment set, which accepted fragments only for the destination of
  whichever came first. A member also never passed on fragments that she had got as the destination.
- **Fix:** A fragment for this device takes the set over, and the set then accepts both kinds. Those fragments enter the
  facility's feed once the shared copy is there. A rejected fragment gets no receipt.
- **Cost:** None.
- **Test:** `ReplyToMemberTest.fragmentsOfTheReplyJoinTheSharedCopyAndReachOtherMembers` and
  `fragmentsThatPrecedeTheSharedCopyReachOtherMembers`.
