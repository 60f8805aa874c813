# A photo that arrived under release 0.4.0 was never confirmed after the upgrade

- **Found:** by a tester. The member had the whole photo, and its sender showed `saved`, then `expired_unconfirmed`.
- **Cause:** A member signed a completion receipt only when she stored a fragment. Release 0.4.0 had stored these without one.
- **Fix:** Her first load after the upgrade signs for each whole attachment whose sender may still wait.
- **Cost:** One pass over her feed of fragments. With less than 16 MiB free, it waits for a later load.
- **Test:** `SplitAttachmentTest.attachmentFromBeforeAnUpgradeIsDelivered`.
