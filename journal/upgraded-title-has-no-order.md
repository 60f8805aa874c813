# A version from 0.4.0 that another publisher withdrew passed nothing on (partly open)

**Found by** a tester. Release 0.4.0 withdrew version 1 and published version 2 with another course. After the upgrade another
publisher withdrew version 2, and version 3 got no course or assignment.

**Cause.** Neither version has a [name revision](correction-inherits-from-older-ended-title.md), and only the publisher's own
withdrawal adds one.

**Fix.** Another publisher who ends such a live listing states the keys of the name's ended listings, which are then not the
latest. A revision would be wrong if her view is outdated; a key orders only a statement that she saw. The keys are
ignored if any other statement has ended the same listing.

**Cost.** 10 bytes for each ended version, at most 16, in an optional field.

**Still open.** If version 2 expires, nobody signs anything. "Version 1 was withdrawn, then version 2 was published and expired"
and the reverse order give the same entries in two logs. The publisher would have to record the order while version 2 is live,
which was not tried. State `--course` and `--assign` with the new version.

**Test.** `PublisherLogsTest.titleWithoutANameRevisionIsTheLatestAfterAnotherPublishersWithdrawal`,
`outdatedWithdrawalDoesNotOutrankALaterNameRevision` and the two tests after it.
`titleWithoutANameRevisionIsTheLatestAfterItsExpiry` is expected to fail.
