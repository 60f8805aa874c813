# Revoking one laptop's replacement silently stopped another laptop's

- **Found:** by a tester. The worker's new phone was revoked, and no conflict was listed.
- **Cause:** a revocation names a generation, and conflicts skipped revoked devices.
- **Fix:** the conflict `withdrawn_replacement` names the id until it is replaced or withdrawn again. The phone stays stopped: notes name their sender by generation, so one standing applies to both handsets.
- **Cost:** that worker needs another enrolment.
- **Test:** `LaptopConflictTest.withdrawalThatStopsAnotherLaptopsHandsetIsAConflictUntilRepeated`.
