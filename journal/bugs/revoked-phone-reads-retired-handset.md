# A revoked phone copied the inbox of a retired handset

**Found by** a tester on real nodes. It was a regression of [recovery sessions](withdrawn-member-keeps-only-copy.md).

**How it showed.** A nurse's phone was retired. A colleague's phone was then stolen and revoked, and copied the retired one's notes, although an informed member had been beside it.

**Cause.** Only a recovery session told the handset who the members are, and a member stopped dialling after her first complete one. The handset served without end.
The entries also left out the members' own withdrawals, so a stolen phone whose successor kept its index would have stayed a member.

**Fix.** Any device that hears the handset dials it again after each new roster entry. It gives the facility's latest entries and the withdrawals of its members' handsets, under a throwaway key unless it is a member.
The handset serves for seven days after it has learnt of its withdrawal. It does not serve if that time is unknown: after a withdrawal under an earlier release, a restore or a lost date.

Ending at the first complete copy was rejected: the handset cannot tell whether the reader had space for everything, and a thief could end it for the colleagues.

**What stays.** In those seven days the handset dials no hub, so only a device nearby informs it. After them, notes that only it has raise a warning.

**Cost.** One row. Each device near such a handset dials it after a start or a roster entry. A device that is no member repeats that at intervals that double up to a day.

**Tests.** `WithdrawnMemberTest.handsetLearnsOfALaterWithdrawalFromAnyDevice` and `handsetGivesItsNotesForAWeekEvenIfItRestarts`.
