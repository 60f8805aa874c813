# A full phone kept an outdated chart despite a card with the new one

A tester got `no_space` for a version that a fetch by radio stores. The advised `library --remove` exited with 0 and
removed nothing.

**Cause.** The import estimated its space before it opened a request, and only a request may take the replaced version's
space. `--remove` resolved the name to the live version, which the phone lacked.

**Fix.** The import estimates as for a request. `--remove` prefers the version that the device holds.

**Cost.** If both do not fit and the card is then found damaged, the phone has neither version until it meets a holder.

**Test.** `LibraryApiTest.importedVersionTakesTheSpaceOfTheOneThatItReplaces` and
`LibraryCommandsTest.removeSelectsTheVersionThatTheDeviceHolds`.
