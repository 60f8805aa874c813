# A replacement handset got no notice for its predecessor's titles

**Found by** a review of [the fix for restored handsets](restore-silences-withdrawals.md). A worker who had a title only on
her previous handset got no "Stop using" notice when it was withdrawn. Nor did the withdrawal of an alert ring.

**Cause.** The record that a title was whole is in the handset's own store, and a replacement starts with an empty one.

**Fix.** A replacement announces every withdrawal, as a wiped handset does. That includes those from before its enrolment,
which a lost predecessor never showed.

**Cost.** All earlier withdrawals ring once on a new replacement, and it gets notices for titles that its user never had.
Withdrawals that it stored before the upgrade stay silent.

**Test.** `WithdrawalNoticeTest.replacementHandsetGetsTheNoticeForATitleOfItsPredecessor` and
`replacementHandsetRingsOnceForWithdrawalsThatItsPredecessorMissed`
