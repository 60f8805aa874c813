# A revoked worker kept a village's old spelling valid

A tester's alert to that spelling was accepted, and reached nobody.

**Cause.** The known villages included those of revoked devices.

**Fix.** None. Counting only working devices also refused a village that awaits a replacement handset, and was undone. A
[correction that keeps the index](village-correction-ends-alerts.md) would deliver this alert too.

**Cost.** None.

**Test.** `AudienceTest.alertOutlivesTheCorrectionOfItsVillagesName` shows that an alert to the old index is not shown,
and is expected to fail.
