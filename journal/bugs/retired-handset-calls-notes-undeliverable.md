# A retired handset called delivered notes undeliverable

**Found by** a tester on real nodes.

**How it showed.** A carrier delivered two referrals, and their sender was retired before the receipts returned. Her handset said
`undeliverable` for good.

**Cause.** A withdrawal failed every pending note, whether or not a copy had left. A withdrawn handset gets no receipts.

**Fix.** Only a note that provably never left is `undeliverable`. The others, and all attachments, are `expired_unconfirmed` at
once, with the reason `sender_revoked`, and the app says that they may have arrived. Leaving them `saved` until their expiry would
not tell her to act. The checkers accept that early state only from a withdrawn handset, and now reject `undeliverable` for a note
that was shown.

**Cost.** None.

**Test.** `ReceiptEvidenceTest`.
