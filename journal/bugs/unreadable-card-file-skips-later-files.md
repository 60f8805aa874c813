# An unreadable card file ended the import

**Found by** a tester.

**Symptom.** `library --import CARD/*` stopped at the directory LOST.DIR.

**Cause.** Only the device's refusals were caught.

**Fix.** A file that cannot be read is named like a refused one. A socket error or timeout still ends the command.

**Cost.** None.

**Test.** `LibraryCommandsTest.importContinuesAfterUnreadableFiles`
