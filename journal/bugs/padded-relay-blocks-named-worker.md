# An unnamed relay-02 blocked the named worker 2

**Found by** a tester. `invite` and `sync` refused a valid register.
It was a regression from [refusing cleared formats](cleared-format-revokes-in-two-syncs.md).

**Cause.** If either side had no name, any padded number inside the known id matched.

**Fix.** A named row matches an unnamed device only if their ids differ in nothing but leading zeros.

**Cost.** A named 7 is invited beside an unnamed CHW-007. `--revoke-missing` still refuses to revoke that device.

**Test.** `FormattedIdTest.unnamedPaddedRelayDoesNotBlockANamedWorker`.
