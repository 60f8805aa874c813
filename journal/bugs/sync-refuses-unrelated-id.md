# `sync` took `nurse7` for `007`

A tester replaced one by the other, and the register was refused.

**Cause.** The check for [lost zeros](stripped-zeros-revoke-devices.md) also allowed a prefix.

**Fix.** An id with fewer zeros must be a plain number.

**Cost.** None.

**Test.** `SyncCommandTest.nameThatEndsInTheDigitsOfAPaddedIdIsAnotherDevice`.
