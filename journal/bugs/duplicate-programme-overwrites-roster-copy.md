# A duplicate of the programme overwrote the roster's copy

**Found by** a tester, as a lead that a script with real processes confirmed. After a change in a forked duplicate, the copy had the duplicate's branch.

**Cause.** Only a strict prefix of `RosterCopy` was refused, and every save replaced it.

**Fix.** A roster that conflicts with the copy is refused too. A `push` that a device accepts selects that branch, and keeps
the former copy as `KEY.forked.bin`.

**Cost.** Going back to the other branch needs a `push`.

**Test.** `RosterCopyTest.rosterOfAnotherBranchIsRefusedAndChangesNoFile`.
