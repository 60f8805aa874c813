# A restored destination showed a retracted or corrected note as valid

**Found by** the outside check, seed 7319.

**How it showed.** The backup had the referral but not its retraction. The sender was warned, but the clinic showed the referral as valid until she retracted it again.
A retraction that was on its way at the fence ended `undeliverable`, with the same result, and a lost correction left the earlier version valid.

**Cause.** Nothing is sent again after a fence, since the lost disk may have shown it. That rule also stopped the mark, which can be repeated safely.

**Fix.** When a retraction or correction may be lost or is undeliverable, its sender seals a *restatement* for each present recipient: the ids of such notes and of those that revise them.
It travels as a status, sets `retracted_by` or `missing_correction`, and has no entry. It is repeated three times at most, and again for each later disk. The sender's warning stays, as the text is lost.

Saving a new retraction was rejected on paper: after a fence every retraction is in doubt, so the clinic would list them all twice.

**What stays.** One that an earlier release saved is not in the new index, and only warns. An earlier release ignores a restatement.

**Cost.** Nothing is sent without a loss. After one, each sender with revisions in doubt sends each recipient one status, with 17 bytes for each. Two new tables.

**Tests.** `LostRevisionTest`. The burn test of personal notes required that no copy exists after five days, since it had no statuses, which live for seven.
Seed 82 failed that. It now allows only unexpired statuses then, and no copy once their repeats have ended, as the facility's test does.
A review found that this wait preceded the checks of outcomes and streams, which gave those four more weeks. It now follows them.
