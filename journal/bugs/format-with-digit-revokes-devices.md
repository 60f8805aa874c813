# A format with a digit still revoked devices

A tester's format `"CHW24-"000` passed [the check of reformatted ids](upgrade-revokes-formatted-ids.md).

**Cause.** The check took all of an id's digits for its number.

**Fix.** It looks for a new id that ends with each number that the register lacks.

**Cost.** None.

**Test.** `SyncCommandTest.formattedIdDoesNotReplaceItsPlainNumber`.
