# A version from 0.4.0 that another publisher withdraws passes nothing on (open)

**Found by** a tester. Release 0.4.0 withdrew version 1 and published version 2 with another course. After the upgrade another
publisher withdrew version 2, and version 3 got no course or assignment.

**Cause.** Neither version has a [name revision](correction-inherits-from-older-ended-title.md), and only the publisher's own
withdrawal adds one.

**Fix.** None was tried. Another publisher's withdrawal could state a revision, but its view of the name may be outdated. State
`--course` and `--assign` with the new version.

**Cost.** None.

**Test.** `PublisherLogsTest.titleWithoutANameRevisionIsTheLatestAfterAnotherPublishersWithdrawal`, which is expected to fail.
