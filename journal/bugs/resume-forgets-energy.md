# A resumed replay forgot a delegated device's energy

A tester interrupted a 7-day uplink on its last day. The delegated device kept 1,642 of 6,149 J.

**Cause.** Only an arbiter's own devices got the hourly checkpoint within a stay.

**Fix.** The arbiter sends the others' to their homes, which recover from it after a restart or a lost connection.

**Cost.** One message for each delegated device and virtual hour. [kill-forgets-energy](kill-forgets-energy.md)
covers the time since the replayer's last checkpoint.

**Test.** `ReplayResumeIT.delegatedDeviceKeepsAsMuchOfItsEnergyAsTheLocalOne`.
