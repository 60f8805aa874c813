# `plan` did not say that it could not reach a hospital

- **Found:** by a tester. A hospital with no road or coordinates was accepted with no message.
- **Cause:** Only the distance to the clinic was checked.
- **Fix:** `plan` names the hospital and the missing input. It does not refuse the sheet, as an uplink needs no road.
- **Cost:** None.
- **Test:** `ProgrammeReaderTest.hospitalAtAnUnknownDistanceIsReported`.
