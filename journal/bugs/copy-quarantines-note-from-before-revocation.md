# A colleague quarantined a referral from before the revocation

- **Found:** by a tester. One member had read and forwarded it before its sender was revoked.
- **Cause:** Every unaccepted copy from a revoked handset was quarantined, whenever it had first arrived.
- **Fix:** A member states in the copy that she had the note before the revocation was signed. Her colleague stores
  that, passes it on, and shows the note as a message.
- **Cost:** Optional tag 19 of `InboxReplica`. It relies on the first member's date, unless
  [the revocation's age](fast-laptop-clock-skips-quarantine.md) contradicts that. A revocation that 0.4.0 signed has no date, and exempts nothing.
- **Test:** `CopiedEntryTest.noteThatArrivedBeforeARevocationIsCopiedAsAMessage`.
