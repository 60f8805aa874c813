# A corrected form was sent again to a new destination

- **Found by** a tester, on real nodes.
- **Showed:** after its clinic was revoked and its edit went to another, the original followed as a newer, unmarked referral.
- **Cause:** only a correction at the original's own destination prevented a resend.
- **Fix:** any correction that is not cancelled prevents it.
- **Cost:** none.
- **Test:** `SentCorrectionsTest`, `ReferralVersionsModelTest`.
