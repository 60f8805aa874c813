# The outside check, after verdicts became functions of facts

**Problem.** The checker judged a quarantine by the revocation's date, which the product no longer uses. The workload
had no decision, correction, change feed, forwarder, retirement or revoked member, so their combinations with restores were untested.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to observe a locked handset | Export it with the programme's key whenever its outbox changes, so that every rule still applies. The export omits tombstones, which the checker infers and still requires a deletion for. | Ignoring the device hides a lock that erases. |
| How to judge a status | Require a recorded cause for each one, require that decisions last, and compare the members at the end | A copy of the resolver would share its mistakes, and needs facts that no client sees. |
| How to check the feed | Read it before and after each listing, and compare if the second read is empty | A comparison at the end misses a change that a later one repairs. |
| Which member to revoke | A fifth, so that the removal stays in every run | Alternating by seed halves both. The fifth makes a loss of all holders rarer. |

Forwarded notes are never quarantined, so the receiver has an outage around the revocation.

## Changed rules

| Rule | Change | Reason |
| --- | --- | --- |
| Quarantine | Every listed note of a revoked sender needs an acceptance, or a mark, reply or post before its quarantine. Before, only notes written after the revocation were judged, with no exception. | No verdict depends on time. |
| Duplicates | An acceptance may append a note that was listed as a message. A restored device may list a quarantined copy of a note that its backup held back. | `docs/inbox.md` documents both. |
| Final receivers | Revoked and retired devices are excluded. | They get nothing more. |
| Change feed | A tombstone's `sender_status` is not compared. A restart is accepted while a fenced device recovers its roster. | The first costs a read of every tombstone; the second is how `unverified` ends. |

## Runs

Each has 1,925 to 2,108 notes and 169 to 188 faults. The rules changed between runs.

| Seed | Result |
| --- | --- |
| 7101 | The feed missed changes of standing. A retraction that was accepted, rejected and accepted again suggested that a webhook keeps the rejection, which a script confirmed. Both are fixed. |
| 7102, 7104 | A photo of over 128 KiB stalled behind a pinned copy after a member's loss. It is fixed; short scripts had not reproduced it, since they had no handover. |
| 7103 | On a full disk, two reads of a listed title got 404 just after its request got 507. The cause is not traced. |
| 7105, from 0.5.0 | One false loss warning, by a node that still ran 0.5.0 |
| 7106 | No violation |
| 7107 | A note was accepted, its one-device inbox was restored, and a second acceptance listed it again. A correction that was quarantined as a restored copy marked its original `corrected_by` on three members, where the manual says `disputed_correction`. |
| 7108, from 0.5.0 | The same second acceptance. A device was restored with its counter and its only witness was wiped, so it never fenced: two notes to it and two attachments still waited at the end. |

No rule excuses the results of 7103, 7105, 7107 or 7108.

**Wrong guesses.** The first rules took each poll as one instant, and so reported a feed's restart one poll after its fence, and an
acceptance that a colleague had already rejected.
