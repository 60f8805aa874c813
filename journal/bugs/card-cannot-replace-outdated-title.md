# A full phone keeps an outdated chart despite a card with the new one (partly open)

A tester got `no_space` for a version that a fetch by radio stores. The advised `library --remove` exited with 0 and
removed nothing.

**Cause.** An import does not take the replaced version's space. `--remove` resolved the name to the live version, which
the phone lacked.

**Fix.** `--remove` prefers the version that the device holds. The import succeeds after it.

**Still open.** The import needs that removal. Letting it evict the replaced version
[lost both versions](truncated-card-deletes-outdated-title.md) with a damaged card, and was undone.

**Test.** `LibraryCommandsTest.removeSelectsTheVersionThatTheDeviceHolds`.
`LibraryApiTest.importedVersionTakesTheSpaceOfTheOneThatItReplaces` is expected to fail.

**Later.** A title that fits only in place of its outdated version is hashed without being stored, and reported as `verified`. The
client sends the file again with that id, which may then evict. Spooling it instead would need the flash that such a phone lacks.
