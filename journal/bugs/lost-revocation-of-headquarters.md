# A device that alone remembered the revocation of headquarters could not report to it

**Found by.** The burn test, in seed 4775 with cancellations: headquarters had no new report from a device that it had
just met.

**Cause.** Headquarters was revoked, and only device 14 got that roster. It lost its store before it passed the roster
on, so every roster still named the revoked handset as headquarters. The counter of device 14 named that handset as
withdrawn, so `Handshake.authenticatePeer` closed each link with it, as promised. Its reports still arrived through
other devices.

**Fix.** The counter now has [the signed entries](restored-member-trusts-revoked-member.md), so the device restores the
revocation and passes it on. Allowing the session was rejected, as it would trust a handset that is known to be revoked.

**Test.** `BurnTest.reportsArriveAfterTheRevocationOfHeadquartersIsLost`.
