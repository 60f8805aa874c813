# A device that alone remembers the revocation of headquarters cannot report to it

**Found by.** The burn test, in seed 4775 with cancellations: headquarters had no new report from a device that it had
just met.

**Cause.** Headquarters was revoked, and only device 14 got that roster. It lost its store before it passed the roster
on, so every roster still names the revoked handset as headquarters. The counter of device 14 names that handset as
withdrawn, so `Handshake.authenticatePeer` closes each link with it, as promised. Its reports still arrived through
other devices.

**Open.** Allowing the session would trust a handset that is known to be revoked. The counter has no signed entry, so
the device cannot prove the revocation to others, and a successor would not know that it is headquarters. No fix was
tried. The operator must run `program push` again.

**Test.** `BurnTest.reportsArriveAfterTheRevocationOfHeadquartersIsLost`, expected to fail.
