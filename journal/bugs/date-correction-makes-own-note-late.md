# Correcting a sender's date made its new note `late`

- **Found:** by a review. A note that was saved 30 days behind, just before the date was corrected, arrived `late`.
- **Cause:** A forward step of the wall clock counted as an outage of unknown length, as in a paused virtual machine.
  The destination then takes the delay from both wall clocks.
- **Fix:** A host can state that its monotonic clock is `continuous`. The Android app does, and so does a Linux node
  whose x86 processor reports no hypervisor. A step is then no outage.
  It only marks the last real outage as unmeasured, so notes from before that stay uncertain.
- **Still open:** In a virtual machine, and on a host that cannot rule one out or has no boot id,
  a correction and a 30-day pause give equal readings, and the paused note is truly
  late. So do a wrong date followed by any holder's reboot, and a power cut during which that holder's date stood still.
  Such a note is marked `late` and uncertain, since a stale referral that looks new is the worse error.
- **Cost:** `Reading` has a sixth component. Its earlier constructors remain.
- **Test:** `AgeTest.phonesDateCorrectionDoesNotMakeItsNoteLate`, `BootClockTest.isContinuousOnlyOnAPhysicalMachine`.
  The latter reads sample files; no physical machine was tried. `sendersDateCorrectionDoesNotMakeANoteLate` is
  expected to fail.
