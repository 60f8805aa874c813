# `--replaces` refused a name with two withdrawn versions

**Found by** a tester.

**Symptom.** The command asked for a SHA-256.

**Cause.** Every withdrawn version matched.

**Fix.** A successor takes only the course, language and assignment of a withdrawn title. If those are equal, any
version serves.

**Cost.** Versions that differ in them still need a SHA-256.

**Test.** `LibraryCommandsTest.replacesAcceptsSeveralWithdrawnVersionsUnlessTheirLabelsDiffer`
