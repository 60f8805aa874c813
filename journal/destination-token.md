# The destination's token

## Problem

The copy limit counts the destination until its app has the note, so one token was set aside for it. But
about 19 of 20 notes enter the inbox in the commit that receives them and are never a copy there. A
routine note, which limits the urgent one behind it, had 15 tokens where it could have 16.

## Options

| Option | Cost | Built |
| --- | --- | --- |
| Every giver sends a token with the note | A carrier deletes its copy before it sends, so a cut or a full disk at the last hop loses the one copy that had reached the destination | No |
| The destination refuses a note that must wait | Note and predecessor would have to arrive in order, and a note behind a lost one could expire though it came in time | No |
| The offer names stream and sequence, and the answer says whether a token is needed | More bytes in every direct offer, and a fallback is still needed when a predecessor is offered but not sent | No |
| **No token at first; the destination asks for one if the note must wait** | One round trip and a second body for a blocked note | Yes (83cbbc2) |

On `clinic` (seed 1, no files) the second bodies are 0.03 of the 21 that one end of a session sends.

The limit holds at every instant for the same reason as between carriers: the debit is durable before the
frame leaves, and only a refusal refunds. `check` used to allow `limit - 1` tokens plus a held-back note
that came from nowhere. It now allows `limit` in all, and matches the destination's credit with a debit.

## The sender's last token

It never moves. The sender holds every live predecessor, so its repeat goes to the end of the queue and is
then in order. Without that, a baseline with no priority inheritance would send the urgent note first and
never deliver it. One case remains: the sender has dropped an expired predecessor, and the destination's
lower bound on age has not reached that expiry. That lasts seconds, or longer after the destination
reboots; the note stays with its sender and carriers.

That case was first accepted as a limit, after 1,000 burn seeds had passed. With 10,000, seed 6290 failed the
progress check: a live note met its destination and still expired. There were three causes.

| Cause | Fix |
| --- | --- |
| Repeats went out urgent first, not in sequence order | When a repeat fails too, the sender sends its whole stream in order |
| The age of a held-back note had stood still for hours during reboots, so the gap before it stayed | A repeated note renews that age, and then proves the gaps before earlier held notes too |
| Rounding makes the destination see an expiry up to 3 s after the sender (seeds 2644 and 10255) | That last attempt waits 4 s |

Those fixes left two retries: the note, then its stream. They are now one, of the stream in order
(`BlockedNoteRetry`). It is limited to once for each copy, not for each stream, so that a note that arrives
later in the session still gets a token.

## Result

The mean peak of copies on `ward` (seed 1) rose from 13.7 to 14.0, although [cursor reports](stale-copies.md)
lower it by about 0.4. The urgent 24 h ratio went from 0.848 at 940017d to 0.851 at 311d33f. Other changes
lie between, and runs differ by that much, so the gain by itself is not resolved. The table of limits in
[forwarding](forwarding.md) suggests about 0.003.

Two deliberate bugs, holding back without a token and paying without a debit, each fail the default burn
seeds and `DestinationTokenTest`.
