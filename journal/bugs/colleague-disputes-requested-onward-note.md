# A colleague disputed an onward note that a nurse had requested

**Found by** `OnwardBurnTest`, seed 71, after a quarantined correction came to call for a warning.

**Cause.** She knew the note only from its grant, so a revocation quarantined her unread copy of the referral.

**Fix.** A referral's own quarantine calls for a warning only if all its onward notes are automatic.

**Test.** `OnwardUpdateTest.revocationDisputesNoReferralThatANurseHasSentOnward`.
