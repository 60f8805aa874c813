# A reused idempotency key

The API promises the first answer for a repeated `Idempotency-Key`. A repeat with other fields got 409. A
client that rebuilds its request for a retry, with a new timestamp in the body or a shorter `ttl_s`, then
saw a failure for a note that was saved. But the key may also have been reused by mistake for another
referral, which must not vanish.

| Answer to a repeat that differs | A rebuilt retry | A mistaken reuse |
| --- | --- | --- |
| 409 | Fails, and invites a duplicate under a new key | Is reported |
| The first answer | Works | Is lost silently |
| The first answer, and the second note is saved too | Is shown twice | Arrives, under an id that nobody was told |
| **The first answer, with an `Idempotency-Conflict` header** | Works | Is reported, to a client that reads the header |

The last was chosen (0036552). The status and body equal the first answer's, and they are true: they name a
note that is saved. Every client of ours still fails loudly: `vikela send` on the header, and OpenRosa and
`Messages.send` on the conflict itself. The web app takes a new key when the draft changes. The remaining
risk is a third party's client that both reuses keys and ignores the header.

## A restored sender

A restore erases recent keys, so an app's retry was shown as a second referral. A note with a key now carries
8 bytes of a hash of key and content, and the destination marks a later note with the same hash as `repeat_of`.
It is still shown and forwarded. Hiding it would leave a sequence with no entry, and would orphan ODK attachments
that name the repeat's id. Notes without a key cost nothing.
