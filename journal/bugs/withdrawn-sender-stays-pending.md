# A revoked handset's note stayed `pending`

**Found by** [the outside check](../four-machine-faults.md#the-repeat-on-one-machine), seed 2.

**Symptom.** A worker was told of her revocation while a note had the second receipt for its text, but not for its photos.
Her other such notes became `unconfirmed` at once. This one stayed `pending` for its lifetime, which says that she still
offers a copy, and bars its deletion.

**Cause.** With the text's second receipt stored, `FacilityOutbox.findReplication` chose between the two states by age alone.

**Fix.** It is `unconfirmed` on a withdrawn handset, which has dropped its copies and gets no more receipts. There is no cost.

**Test.** `WithdrawnSenderReplicationTest`.
