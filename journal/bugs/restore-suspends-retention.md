# Retention never resumed at a recovered clinic

**Found.** A tester recovered a clinic whose only peer is its uplink. A read note outlived a period of 7 days by
23.

**Cause.** A restored roster may have a period that has since been raised, so retention waited for the end of
roster recovery. That needs a push or a second peer.

**Fix.** It also runs once the device has one peer's roster and an uplink is connected. One radio peer is still
too little: it may be as outdated as the backup, and an erasure is final.

**Cost.** A recovered device whose uplink has not heard of a raised period applies the old one, as that uplink
does.

**Test.** `RetentionTest.restoredDeviceResumesWithAnUplinkButNotWithOneRadioPeer`.
