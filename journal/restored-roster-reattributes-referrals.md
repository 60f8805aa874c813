# After a restore of the programme, a new worker took over another's referrals

**Found by** a tester. A stored referral showed the new worker as its sender, and she got the reply.

**Cause.** Both branches gave out one index. A device takes every entry beyond its own version, and the latest wins.

**Failed attempt.** Devices stored and relayed an entry that gave a known index to another id, but did not apply it. The
entry in force then depended on the order of arrival, so a restart or an upgrade changed a referral's sender. It also
missed two enrolments at one version. It was reverted. Refusing the entry would stop the log at that version, and with it
the group keys and the [exchange of revocations](forked-roster-misses-revocation.md).

**Test.** `LongerBranchTest.otherDeviceAtTheSameIndexTakesOverNothing`, expected to fail.
