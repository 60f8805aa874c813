# A paused laptop, or one whose date was set back, exempted a thief's notes

**Found by** a tester. The laptop was a virtual machine that was paused between `revoke` and `push`, or its date was corrected in between. A
thief's note and retraction from that interval stayed valid. The pause was a regression of [ordering by age](corrected-date-changes-quarantine.md).
A test showed the same for a paused carrier of the revocation.

**Cause.** A revocation's age was the smaller of the uptime's and the date's advance. That is a lower bound, but it was marked as
[measured](reboot-keeps-stolen-retraction.md), and so served as an upper bound too.

**Fix.** The age is the uptime's advance, which no step of the date shortens. It is measured only if the date's advance is not longer, beyond five seconds
plus drift. A device applies the same test before it tells a peer that its cutoff is measured.

**Cost.** A forward step of the laptop's or a carrier's date has the readings of a pause. The dates then decide, and a genuine unread note or
retraction can need acceptance. A pause is not detected if the date stops too, or is set back by as much. The undone retraction is an
[open bug](laptop-forward-step-undoes-retraction.md).

**Test.** `CorrectedDateTest.pausedOrCorrectedAuthorityExemptsNoLaterEntry` and `pausedCarrierOfTheRevocationExemptsNoLaterEntry`.
