# A restore dropped an invitation whose code had been replaced

**Found by** a tester. The next `invite` put the worker in another village, outside her facility. It was a regression from
[keeping cancelled codes](restore-reopens-cancelled-code.md).

**Cause.** A replaced code removed the whole invitation, as `uninvite` does.

**Fix.** `InvitationCorrections` lists an invitation's successive codes. One with a replaced code reads as expired, with the latest details.

**Cost.** The code that was printed after the backup is still lost, since only digests are kept. A renewal prints another.

**Test.** `InviteCommandTest.renewalAfterARestoreKeepsTheDetailsOfAReplacedCode`.
