# A revoked worker kept a village's old spelling valid

A tester's alert to that spelling was accepted, and reached nobody.

**Cause.** The known villages included those of revoked devices, and the correction had left her alone at the old index.

**Fix.** [A correction keeps the index](village-correction-ends-alerts.md), and the latest entry gives its name, so the old
one is refused. Counting only working devices also refused a village that awaits a replacement handset, and was undone.

**Cost.** None.

**Test.** `AudienceTest.revokedDeviceKeepsNoFormerNameValid`.
