# The timeout confirmed a title whose withdrawal was forgotten

**Found by** a review. A restored phone that met only uninformed peers for a day listed a withdrawn form again.

**Cause.** [The counter](stale-peer-confirms-restored-catalog.md) told that a retraction was forgotten, but not which, so
the timeout confirmed every title.

**Fix.** The counter also names the latest withdrawn titles. Such a title stays `unconfirmed`, and out of the form list,
until its withdrawal returns; the others are confirmed after a day. Dropping the timeout would leave the phone without
any form for good, if the withdrawal was lost with the disk. A revoked or replaced signer's withdrawal does not count,
since peers may have discarded it.

**Cost.** Up to 512 bytes of the counter, which hold about 70 titles, and one more write of it for each withdrawal.

**Test.** `ConfirmationTest.timeoutDoesNotConfirmATitleWhoseWithdrawalIsForgotten`, which replaces a test that demanded
an unconfirmed catalog.
