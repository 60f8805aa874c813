# A disputed correction went onward up to four times

- **Found:** by a tester, who saw three copies. A test then showed four.
- **Showed:** a worker was revoked after her correction had followed its referral to the hospital, and a nurse found it genuine.
- **Causes:** a colleague who learned of the second copy from the hospital, but not of the decision, disputed that too. And a session that ended the dispute made both members send a copy.
- **Fix:** a copy in a later round than a disputed one shows that a member has found the version genuine. The sender of the disputed copy repeats it at once, and the others after a minute.
- **Cost:** that minute, if she is away. The hospital still gets one more copy, which is how [a warning ends](../onward-referrals.md#versions-across-members), and one from each member who acts while apart.
- **Test:** `OnwardUpdateTest.disputedCorrectionIsSentAgainOnce`.
