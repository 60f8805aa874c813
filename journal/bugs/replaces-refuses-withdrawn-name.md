# `publish --replaces` denied that a withdrawn title exists

A tester named a withdrawn title, which the manual allows. Only its SHA-256 worked.

**Cause.** Every command resolved a name among live titles only.

**Fix.** `--replaces` takes a withdrawn version if the name has no live one.

**Cost.** None.

**Test.** `LibraryCommandsTest.replacesAcceptsTheNameOfAWithdrawnTitle`.
