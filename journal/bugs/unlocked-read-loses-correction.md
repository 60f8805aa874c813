# An unlocked read overwrote a concurrent correction

**Found by** a tester, who paused `program invitations` while `sync` removed an invited worker from a clinic. After a restore, she
got its referral. It was a regression from [updating superseded corrections](restore-applies-superseded-correction.md).

**Cause.** Every read of invitations could rewrite the corrections file, without the programme's lock.

**Fix.** Only `InvitationEditor`, which runs under the lock, records later revisions.

**Cost.** A revision that this laptop has only listed does not supersede its correction.

**Test.** `InviteCommandTest.unlockedReadWritesNoCorrection`.
