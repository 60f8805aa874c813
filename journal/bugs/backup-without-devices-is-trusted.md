# An outdated backup of 0.4.0 without `devices` is trusted

**Found by** a tester, who copied only the programme's files. A spare laptop accepted `enroll`, although the backup lacked a revocation.

**Cause.** The `lock` file identifies a programme of an earlier release, which has no `roster.stamp`.

**Still open.** Such a backup has the same files as a programme in use whose `devices` was moved away. Requiring `devices`
[refused those programmes](upgraded-programme-refused-as-restored.md). The manual says to `push` such a backup first.

**Test.** `RosterCopyTest.undetectedRestoreRevertsNoRevocation`, with the files of 0.4.0, is expected to fail.
