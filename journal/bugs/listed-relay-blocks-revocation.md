# A listed relay-2 blocked the revocation of worker 2

**Found by** a tester. It was a regression from [refusing cleared formats](cleared-format-revokes-in-two-syncs.md).

**Cause.** `--revoke-missing` compared enrolled rows as it did new ones, and ignored their names.

**Fix.** An enrolled row never matches a device with another name. Otherwise it matches only if it has the same name and number, is the device's bare
number, or differs only in leading zeros. A new bare number still matches under any name, since an export may change both.

**Cost.** If CHW-7 was enrolled again as 7 under another name, `--revoke-missing` revokes CHW-7.

**Test.** `FormattedIdTest.listedDeviceDoesNotBlockARevocation` and `newIdWithARespelledNameRevokesNoDevice`.
