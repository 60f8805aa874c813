# A second laptop's first cut revived a thief's alert

- **Found:** by a tester.
- **Cause:** a push took a higher version as proof that the laptop had the device's entries, and signed before it merged. Of concurrent cuts the
  higher version won.
- **Fix:** a push that lacks a cut first merges, unless the digests prove that needless. Of concurrent cuts, only what each keeps applies.
- **Cost:** such a push downloads the device's whole roster.
- **Test:** `CutCommandTest.restoredLaptopSignsNoFirstCutBesideTheOneOnTheDevice`, `LaptopMergeTest.concurrentCutsKeepOnlyWhatBothKeepUntilALaterOne`.
