# Retention never erased a retracted form

**Found by** a tester.

**Symptom.** A member kept a retracted form for 400 days under a period of 30.

**Cause.** It awaited the mark of a colleague's OpenRosa forwarder, which skips such a form. The same held for XML with
no `instanceID`.

**Fix.** A forwarder of only submissions is not awaited for either.

**Cost.** The test for an `instanceID` is textual, so other XML that has this word is still kept.

**Test.** `FacilityRetentionTest.forwarderOfSubmissionsKeepsNoSkippedXmlOnAnotherMember`
