# A new device accepted a revoked publisher's later entries

A tester enrolled a handset after a revocation. An uninformed peer gave it the thief's title and alert.

**Cause.** Its initial roster has no ages, so it took its own start as the cutoff.

**Fix.** That cutoff is provisional: the device also refuses entries since the revocation's date. It deletes nothing for
that date and passes no such age on, because [the date may be wrong](laptop-clock-deletes-library.md). A peer that gets
the refusal and had the revocation earlier answers with its age, which ends this. So do seven days.

**Cost.** With an early date and no informed peer, a new device gets genuine titles up to a week late. So does one
that gets a `push` [with no measured age](laptop-minutes-behind-deletes-titles.md).

**Test.** `RevocationDateTest.deviceThatWasEnrolledAfterTheRevocationRefusesLaterEntries` and
`earlyDateOfTheAuthorityOnlyDelaysANewDevicesTitle`; for a push, `deviceThatGetsALaterPushRefusesLaterEntries` and
`deviceThatGetsAPushAfterTheAuthoritysRebootRefusesLaterEntries`.
