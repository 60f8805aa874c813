# A colleague's onward correction left two current referrals

**Found by** a tester, on separate processes. A webhook kept both versions, an OpenRosa server took the original after its edit, and a second hospital never got the correction.

**Cause.** Only the sender of the first onward note could name it in `correctedIds`.

**Fix.** The hospital links copies by the keys of the referral's versions, whoever sent them ([the design](../onward-referrals.md#versions-across-members)).

**Cost.** About 12 bytes in an onward note, and 10 for each earlier version, of at most 64.

**Test.** `OnwardModelTest`.
