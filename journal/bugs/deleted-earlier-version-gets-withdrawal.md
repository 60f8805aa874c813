# A deleted submission got the withdrawal of a later version

**Found by** a tester.

**Symptom.** A webhook got `form_withdrawal` for a valid record.

**Cause.** That of [the missing notice](earlier-version-withdrawal-never-posted.md): a deleted entry is checked against
the list of files.

**Fix.** The same field.

**Cost.** None.

**Test.** `ForwarderFollowUpTest.withdrawalIsPostedOnlyWithThatOfTheSubmissionsOwnVersion`
