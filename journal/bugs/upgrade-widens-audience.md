# The upgrade assigned a version that was rolled back

**Found by** a tester. Under 0.4.0, B replaced A, A was published again for everyone, and B stayed unassigned under another name.
After the upgrade B was assigned to everyone.

**Cause.** An assignment of 0.4.0 does not tell which replacements preceded it, and followed every one that had ever existed.

**Fix.** It follows a replacement of 0.4.0 only while that is in force, as in that release. A publisher who withdraws the
predecessor signs the villages that its later versions would lose.

**Cost.** None.

**Test.** `PublisherLogsTest.assignmentWithoutAContextDoesNotFollowAReplacementThatWasRolledBack`.
