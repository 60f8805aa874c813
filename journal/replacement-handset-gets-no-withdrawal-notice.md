# A replacement handset gets no notice for its predecessor's titles

Noted during [the fix for restored handsets](restore-silences-withdrawals.md). A worker who had a title only on her
previous handset gets no "Stop using" notice when it is withdrawn.

**Cause.** The record that a title was whole is in the handset's own store, and a replacement starts with an empty one.

**Still open.** No fix was tried. A replacement could announce every withdrawal, as a restored handset does, but all earlier
withdrawals would then ring once.

**Test.** `WithdrawalNoticeTest.replacementHandsetGetsTheNoticeForATitleOfItsPredecessor` is expected to fail.
