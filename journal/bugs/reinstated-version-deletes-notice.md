# A rollback deletes the notice about the withdrawn version

**Found by** a tester. The unopened notice vanished, and rang again after a restart.

**Cause.** The notice was stored under the first held version, and was deleted when that became live.

**Fix.** It is stored under the latest held version. When a notice is deleted, the other versions are reviewed at
once.

**Cost.** A notice that release 0.4.0 stored under the reinstated version rings once more.

**Test.** `AlertTest.noticeOfAWithdrawnVersionOutlastsAReturnToThePreviousOne`
