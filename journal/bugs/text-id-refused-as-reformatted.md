# The refusal of a reformatted id gave unclear advice

A tester dropped KE-2-015 from a CSV register and added 2. `sync --revoke-missing` advised to write the id as text,
which it was.

**Cause.** The message had one remedy for two cases, and did not say which id to write.

**Fix.** It gives a remedy for each case. The refusal stays: an export after clearing the format `"KE-"0"-015"` gives
the same file, and a revocation is final.

**Cost.** Such a device must be revoked by name.

**Test.** `SyncCommandTest.refusalOfAnUnrelatedIdNamesAWorkingRemedy`.
