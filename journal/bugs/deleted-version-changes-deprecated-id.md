# A deleted version changed an edit's deprecatedID

**Found by** a tester.

**Symptom.** After a nurse deleted an outdated version, a late photo of the edit went with other XML, and got 409. An
edit whose predecessor was missing became a second submission.

**Cause.** The ids were read from the notes that the inbox still had, up to the first missing one.

**Fix.** The ledger keeps each submission's instanceID and its accepted deprecatedID, by message id. An edit tries the
ids of all versions in `replaces`. One that joins two accepted submissions is set aside. A webhook gets a `correction`
for each version.

**Cost.** Two ledger lines of about 120 bytes for each submission, which hold its ids.

**Test.** `ForwarderHistoryTest.editAndItsLateFileNameADeletedVersionThatTheServerHas`,
`editThatJoinsTwoSubmissionsIsSetAsideUntilItIsRetried`
