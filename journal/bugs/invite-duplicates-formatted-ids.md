# `invite --csv` duplicated formatted ids

A tester enrolled 7 with 0.4.0 from a cell with the format `000`. `invite --csv` invited 007, and
`sync --revoke-missing` then revoked 7.

**Cause.** Only `sync` checked for reformatted ids.

**Fix.** `RegisterReader.addRow` compares a new id's raw value with the known devices, for every command.

**Cost.** A new 007 beside a known 7 must be written as text.

**Test.** `SyncCommandTest.formattedIdDoesNotDuplicateItsRawValue`.
