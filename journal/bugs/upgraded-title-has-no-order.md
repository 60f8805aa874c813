# A version from 0.4.0 that another publisher withdrew passed nothing on (partly open)

**Found by** a tester. Release 0.4.0 withdrew version 1 and published version 2 with another course. After the upgrade another
publisher withdrew version 2, and version 3 got no course or assignment.

**Cause.** Neither version has a [name revision](correction-inherits-from-older-ended-title.md), and only the publisher's own
withdrawal adds one.

**Fix.** Another publisher who ends such a live listing states the keys of the name's ended listings, which are then not the
latest. A revision would be wrong if her view is outdated; a key orders only a statement that she saw. The keys are
ignored if any other statement has ended the same listing.

**Cost.** 10 bytes for each ended version, at most 16, in an optional field.

**Expiry.** If version 2 expires, nobody signs anything. But the publisher's store has each entry's expiry on its age clock, and a
withdrawal's is its arrival. A version that expired after another had ended is the later one, since a publication replaces the
live version. `OwnVersions` uses this only for entries of the current incarnation, because an expired entry from a peer expires on
arrival. A damaged page that a peer returns has that fault too, and can pass on the earlier version's values.

**Reinstatement.** A tester found that the keys were ignored if 0.4.0 had withdrawn and reinstated version 2. Retractions that
precede the ended listing no longer count.

**Still open.** There is no order if 0.4.0 withdrew the last version, if an earlier one was withdrawn after it expired, or if it
expired and is from 0.3.0 or from before a restore. The time of a withdrawal does not tell whether its version was live: "A
expired, B was published and withdrawn, A was withdrawn" ends in the wrong order.

**Test.** `PublisherLogsTest.titleWithoutANameRevisionIsTheLatestAfterAnotherPublishersWithdrawal` and the seven tests after it, of
which `titleWithoutANameRevisionIsTheLatestAfterAWithdrawalWithoutOne` is expected to fail.

**Later.** A live statement that follows another version's end in one log orders the two. Versions that still have no order pass on
all their villages, as concurrent assignments do, and the labels that they share.
