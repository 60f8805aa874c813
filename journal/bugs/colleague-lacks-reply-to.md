# A colleague lacked `reply_to`

- **Found by** a tester, on real nodes.
- **Showed:** a nurse wrote to the hospital about a referral. Her colleague answered the hospital's reply to one nurse's own phone.
- **Cause:** `ReplyAddresses` did not read the copies of colleagues' replies.
- **Fix:** it reads them.
- **Cost:** none.
- **Test:** `MemberReplyTest`.
