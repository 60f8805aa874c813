# `--replaces` ended the wrong names

A tester replaced content with two names by its SHA-256. One name stayed current, unmentioned.

**Cause.** The device ends one name if the upload has it, and otherwise all. The command ignored whether the user had
given a name or the SHA-256.

**Fix.** As with `--withdraw`, a SHA-256 stands for every name and a name for itself. The command prints the other
names, and refuses a renaming that would end them unasked.

**Cost.** One listing of the catalog, and one upload for each name.

**Test.** `LibraryCommandsTest.replacesWithASha256EndsEveryName` and `replacesWithANameEndsNoOtherName`
