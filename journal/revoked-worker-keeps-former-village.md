# A revoked worker kept a village's old spelling valid

A tester's alert to that spelling was accepted, and reached nobody.

**Cause.** The known villages included those of revoked devices.

**Fix.** Only working devices count.

**Cost.** None.

**Test.** `AudienceTest`.
