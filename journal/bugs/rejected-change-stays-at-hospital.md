# A thief's retraction or correction stayed at the hospital after its rejection

**Found by** a tester, on separate processes. The clinic showed the genuine referral as valid and sent onward.

**Cause.** Warnings only rose, and a correction that was itself disputed or rejected called for none.

**Fix.** Such a correction is disputed or retracted at the hospital, and the valid version is sent again in a higher round ([the design](../onward-referrals.md#versions-across-members)).

**Cost.** One more copy of the referral with its photos, after each decision.

**Test.** `OnwardModelTest`. The burn test now accepts a revocation as the cause of a correction's dispute.
