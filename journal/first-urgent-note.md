# Round trips before an urgent note

## Problem

At 100 ms each way and 12 kB/s, a carrier's urgent note reached the inbox 1.36 s after the connection opened in release 0.5.0, against a limit of 0.55 s. Its body started in the
eighth one-way trip: preamble, acceptance, three of the handshake, offer and answer. The target was 0.9 s.

With a facility's two members on a LAN and 40 notes a second, stopping one member's process gave an urgent p99 of 8 s. The target was 2 s.

## Changes

- **The first urgent note needs no offer** (two trips). It has at most 4 KiB, which takes about as long as the round trip that it saves, so a repeat wastes little.
  It is offered afterwards, because only an answer brings a second receipt.
- **A LAN caller does not wait for the acceptance** (two trips). This also cured the stopped member. Its kernel accepted the connection, and the radio's one dial then waited 3 s for the answer
  and 1 s for a callback, with three retries before its colleague's turn. The dial now ends with the connection. A caller that loses a crossing sees a link open and close.
- **Urgent dials take turns after each failure,** since a killed member still costs the callback's second.

Bluetooth has the same preamble. It is unchanged, because its crossings use ranks and could not be tried on handsets.

## Figures

On a quiet machine, alternately, with a compressed note of 3 kB and a carrier of 10 more, the first urgent note took 1.08, 1.06 and 1.06 s
before these changes, and 0.66, 0.65 and 0.66 s after them.

The following are single runs on a shared machine with a load average of 70 to 190, so only large differences mean anything.

| | Before | After |
| --- | --- | --- |
| First urgent note, with no offer alone, and no compression | 1.51 s | 1.15 s |
| Urgent p99 with a stopped member, each of two | 7.8, 8.0 s | 0.66, 0.63 s |
| With a killed member | 3.3, 1.5 s | 0.90, 3.0 s |
| With no fault | 0.79 s | 0.80 s |

The last three rows have four senders, each a peer of both members, and 22 to 57 urgent notes in a phase, so their p99 is the maximum. Both LAN changes are in them; they were not timed apart.
Through a hub, the same faults gave 0.1 to 1.4 s before any change.

On `clinic` 101 in shifts, sending without an offer moved transfer energy from 122.4 to 122.0 kJ, control bytes from 391.9 to 393.3 MB, and urgent notes in 24 h from 45.9% to 46.0%.

## What failed

- **A repeated body counted as progress.** A neighbor with a full disk then lost its backoff, and was dialled 1,770 times in an hour (`CommitBackoffTest`).
- **An own note that has never left must not be sent early.** The session can still fence its destination, and the sender readdresses only a note whose body has stayed with it.
- Sending before the peer's `START` would save a caller one more trip. It was not tried, as that record follows the proof that reveals a restored disk.
