# A restore made the forwarder post a corrected form

**Found by** a tester.

**Symptom.** The server had only the edit. After a restore to a backup without it, the server got the original as a
newer submission. So did a server whose member had not yet copied the edit, or had only a clinic's warning of it.

**Cause.** The ledger recorded retractions but not corrections, and `missing_correction` and `origin_warning` withheld
nothing.

**Fix.** The ledger records the correction's id. The form is posted only if the inbox still has that correction and no
longer applies it, and is otherwise set aside.

**Cost.** One ledger line for each withheld form. A form whose correction never arrives is not posted.

**Test.** `ForwarderHistoryTest.formWhoseCorrectionARestoreErasedIsSetAside`,
`OriginWarningTest.outdatedFormIsSetAsideUntilAPersonRetriesIt`, `ForwarderModelTest`
