# attachments --wait exited with 0 on a timeout

**Found by** a tester.

**Symptom.** With one file complete and another announced, the command timed out and reported success.

**Cause.** It tested only the listed files.

**Fix.** It exits with 1 and a notice while `attachments_pending` is true, with `--wait`, or with `--output` at the
destination.

**Cost.** None.

**Test.** `ClientCommandTest.attachmentsFailsWhileAnAnnouncedFileIsMissing`
