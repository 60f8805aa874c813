# `sync` kept a revoked device in its facility

A tester blanked the `facility` cell of a revoked device. `sync` changed nothing, and the replacement handset read the
facility's notes.

**Cause.** `RegisterSync` compared the register with the active members only. A revoked member is suspended, and rejoins
when it is replaced.

**Fix.** It compares with the active and the suspended members. The other users of `memberIndexes` ask who holds the key
now, and are right.

**Cost.** None.

**Test.** `SyncCommandTest.removalAlsoLeavesTheReplacementOutOfTheFacility`.
