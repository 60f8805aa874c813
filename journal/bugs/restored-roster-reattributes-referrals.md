# After a restore of the programme, a new worker took over another's referrals

**Found by** a tester. A stored referral showed the new worker as its sender, and she got the reply.

**Cause.** Both branches gave out one index. A device takes every entry beyond its own version, and the latest wins.

**Failed attempt.** Devices stored and relayed an entry that gave a known index to another id, but did not apply it. The
entry in force then depended on the order of arrival, so a restart or an upgrade changed a referral's sender. It also
missed two enrolments at one version. It was reverted. Refusing the entry would stop the log at that version, and with it
the group keys and the [exchange of revocations](forked-roster-misses-revocation.md).

**Fix.** Each save also writes `RosterCopy`, in the user's state directory. A `roster.bin` that is a strict prefix of it is
refused. So is one on [a machine without the copy](restore-on-another-machine-reuses-index.md). The tester's case stops
there, so no fork arises: devices still mishandle one.

**Cost.** One more write for each change. After a restore, the operator must take the copy or discard it.
Catching up unasked was tried first: a tester showed that it spread revocations that had been rolled back, and rewrote backups.

**Test.** `RosterCopyTest`; `LongerBranchTest.otherDeviceAtTheSameIndexTakesOverNothing`, expected to fail.
