# `sync --revoke-missing` revoked ids that lost their leading zeros

A tester gave the devices `007` and `012` the ids `7` and `12`, as a spreadsheet does. Both were revoked.

**Cause.** The check for a reformatted id required each zero of the known id.

**Fix.** It also refuses the same number with fewer zeros. A first attempt allowed a prefix there too, and a tester
showed that it took `nurse7` for `007`.

**Cost.** To replace `007` by a new device `7`, revoke it, and give `7` to `invite` as an argument.

**Test.** `SyncCommandTest.formattedIdDoesNotReplaceItsPlainNumber` and
`nameThatEndsInTheDigitsOfAPaddedIdIsAnotherDevice`.
