# A programme that lost an enrolment could not push a revocation

A tester restored a programme that lacked an enrolment, and revoked a handset. Every up-to-date device refused the
`push` as a fork, and showed that handset's notes as `enrolled`.

**Cause.** `PUT /v1/roster` rejected the whole file, although peers accept another branch's revocations, and the
programme had no way to get the lost entry.

**Fix.** A restored programme now [gets its lost entries by a push](restored-roster-reattributes-referrals.md) before it
signs. If it has forked anyway, the device still answers 409, but stores the fork's revocations, and names them.
It skips one whose version it lacks: peers would store that as an entry of their own branch, and so refuse that branch's
next change. Such a revocation is repeated after the programme has caught up.

**Cost.** A push that is refused as a fork can change the device's state.

**Test.** `RosterPushTest.revocationOfARefusedForkAppliesAndCanBeRepeated`.
