# A laptop with a manual address found no peer

A tester set two addresses with a plain `ip addr add`. The nodes never met, and logged nothing.

**Cause.** Such an address has no broadcast address configured, and was skipped.

**Fix.** Its subnet's is computed, as the Android app already did.

**Cost.** None.

**Test.** `LanSocketsTest.addressWithNoConfiguredBroadcastUsesThatOfItsSubnet`. It covers the new function only, since a
real interface needs root.
