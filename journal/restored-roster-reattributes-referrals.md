# After a restore of the programme, a new worker took over another's referrals

**Found by** a tester. A stored referral showed the new worker as its sender, and she got the reply.

**Cause.** Both branches gave out one index. A device takes every entry beyond its own version, and the latest won.

**Fix.** An entry that gives a known index to another id is stored and relayed, but not in force, and no later entry adds
that index to a facility. Refusing it was rejected: the log would stop at that version, and with it the group keys and the
[exchange of revocations](forked-roster-misses-revocation.md).

**Cost.** Devices that know the first worker refuse the second, who needs a new id. Release 0.4.0 still applies the entry.
A device that has exchanged notes with both workers under 0.4.0 attributes all of them to the first.

**Test.** `LongerBranchTest.otherDeviceAtTheSameIndexTakesOverNothing`.
