# Retention erased photos that a colleague awaited

- **Found by** a tester, on real nodes.
- **Showed:** a member read a note before its photos came, and went away. Her mark let retention erase them on every other phone, unseen.
- **Cause:** retention tested only this device's attachments.
- **Fix:** the read mark comes with the fact `AWAITS_ATTACHMENTS` while she lacks any, and retention spares such a note while she is a member. A fact for having them was rejected: a member on 0.5.0 would never state it, and nothing would be erased.
- **Cost:** 11 bytes in such a record, and one more change to copy. A member who never returns keeps those notes until she is removed or replaced.
- **Test:** `FacilityRetentionTest`.
