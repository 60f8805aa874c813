# A formula's placeholder result removes a member

A tester wrote a facility as a formula with a library that stores 0, or no value, as its result. `sync` previewed her
removal.

**Cause.** From reading: `Workbooks.formatCell` trusts a stored 0, and takes a text type as proof of a result.

**Fix.** None was tried.

**Test.** `SyncCommandTest.textFormulaWithNoValueIsAnError`, which is expected to fail.
