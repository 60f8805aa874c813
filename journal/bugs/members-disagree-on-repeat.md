# Two members deleted both copies of a referral as repeats

- **Found:** by a tester. A note reached Grace, and its resend Joy. Each deleted the one marked as a repeat, and the facility had neither.
- **Cause:** each member marked the note that she got second, and deletions are shared.
- **Fix:** among a facility's notes, the original is the one that was sent first: by incarnation, sequence and then the
  sender's wall clock. If it arrives second, the other stays unmarked, and it gets `repeated_as`. The app says to keep it,
  and a webhook gets the same `repeat` post from every member.
- **Cost:** about 10 bytes for each note with an idempotency key. A client must also follow `repeated_as`.
  A member that runs 0.4.0, or had both notes before her upgrade, still marks by arrival.
- **Tests:** `FacilityRepeatTest`, `WebhookTest.repeatThatArrivedBeforeItsOriginalIsLinkedToIt`.
  The tester's script expects a repeat on both members, but only the one who got the original first has one now.
