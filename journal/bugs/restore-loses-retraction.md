# A restored destination showed a retracted note as valid

**Found by** the outside check, seed 7319.

**How it showed.** The backup had the referral but not its retraction. The sender was warned, but the clinic showed the referral as valid until she retracted it again.
A retraction that was on its way at the fence ended `undeliverable`, with the same result.

**Cause.** Nothing is sent again after a fence, since the lost disk may have shown it. That rule also stopped the mark, which can be repeated safely.

**Fix.** When a retraction may be lost or is undeliverable, its sender seals a *restatement* for each present recipient: the ids of such notes and of their retractions.
It travels as a status, sets `retracted_by`, and has no entry. It is repeated three times at most, and again for each later disk. The sender's warning stays, as the reason's text is lost.

Saving a new retraction was rejected on paper: after a fence every retraction is in doubt, so the clinic would list them all twice.

**What stays.** A retraction that an earlier build saved is not in the new index, and only warns. An earlier release ignores a restatement. A lost correction only warns.

**Cost.** Nothing is sent without a loss. After one, each sender with retractions in doubt sends one status, with 16 bytes for each. Two new tables.

**Tests.** `LostRetractionTest`.
