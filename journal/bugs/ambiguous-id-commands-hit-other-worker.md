# A command for an id of two workers changed the wrong one, or both

- **Found:** by a tester. Revoking one worker's stolen phone revoked the other's too, and her own team was refused.
- **Cause:** commands took the latest enrolment of an id, and withdrawals took all.
- **Fix:** `ProgramAuthority.getMember` takes the only worker that the laptop may change, or refuses. `revoke` and `retire` take `--number`.
- **Cost:** `sync` and `--replace` stop at such an id until it is resolved.
- **Test:** `LaptopCommandTest.commandForAnIdOfTwoWorkersChangesOnlyTheChosenOne`.
