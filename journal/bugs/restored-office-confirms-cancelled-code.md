# A restored device confirmed a code that was cancelled after its backup

- **Found:** by a tester. After the runbook for a dead laptop, the cancelled code enrolled a phone into a facility.
- **Cause:** a device's copy of the invitations confirmed its codes, however old the device's store was.
- **Fix:** the device stores its incarnation with the copy. After a fence the copy still merges, but confirms nothing. Deleting it would lose its cancellations.
- **Cost:** after that runbook, open codes need `invitations --confirm`. The response has a field `current`.
- **Test:** `InvitationRestoreTest.deviceThatWasRestoredConfirmsNoCode`.
