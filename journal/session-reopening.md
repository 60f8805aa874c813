# When a pair gets another session

[dial-pacing](dial-pacing.md) replaces these rules; commit `aed708b` has them.

A device did not connect to a peer for ten minutes after a complete session. Generated scenarios hid
the cost, since a pair seldom meets twice in that time. Small scenarios showed two faults:

1. A contact ten minutes after the last one counted as captured, and moved nothing. The device with a
   new note lifted its backoff, but only the other device heard a beacon.
2. During one long contact, an urgent note waited 233 s. Its holder called back only neighbours heard
   in the last 90 s.

Both are consistent with one-sided hearing, which the radio of `core`'s tests does not have.

| Change | Long contacts, urgent p50 / p90 | Repeated contacts, urgent p50 / p90 | `clinic` seed 1, urgent 24 h / 72 h | Its sessions | InVS, urgent 72 h |
| --- | --- | --- | --- | --- | --- |
| None | 6 / 383 s | 449 / 758 s | 58.32 / 99.28% | 29,664 | 54.76% |
| A beacon after 90 s of silence ends the backoff | 6 / 269 s | 169 / 261 s | 58.56 / 99.52% | 29,998 | 55.65% |
| Also: an urgent note dials the peers of recent sessions, until a connection fails | 6 / 6 s | 169 / 259 s | 58.63 / 99.45% | 29,890 | 55.36% |

The first two columns are a line of four devices with a note between its ends every 800 s, for a day.
Neighbours are in range all day, or for 30 s every two minutes (oracle p90: 229 s). Each figure is one
run of `vikela simulate`, so the differences on `clinic` and InVS may be noise.

Both changes are in. On `clinic` and InVS, mean power is the same to 0.1 mW. Pairs that meet every two
minutes pay for it: transfer power rose from 1.0 to 3.4 mW, and their capture fell from 98% to 92%. With
contacts every five minutes, the routine median halved, but the urgent p99 rose from 1,588 to 2,376 s.

## Invitations

Those changes were not enough. With 30 s contacts every minute, a carrier met an urgent note's
destination ten times before a session. Its one call had failed between two contacts, and the peer was
never silent for 90 s. The holder needs a way to ask that works without hearing, so its beacon now lists
the recent peers that it has new data for.

| Invited for | Long contacts, routine p50 / receipt p50 | Contacts every minute, urgent p90 / routine p50 | `clinic` seed 1, urgent 24 h / 72 h | Its sessions | InVS, urgent 72 h | SFHH, routine | Its sessions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing (a later build than above) | 220 / 327 s | 658 / 327 s | 58.49 / 99.38% | 29,974 | 55.36% | 86.52% | 21,553 |
| Files, urgent and own notes, and data for that peer | 174 / 355 s | 115 / 357 s | 58.73 / 99.55% | 29,984 | 53.57% | 88.13% | 21,515 |
| Any new note, receipt or file (chosen) | 35 / 38 s | 113 / 71 s | 58.39 / 99.55% | 30,405 | 54.46% | 88.46% | 23,963 |

On the three large scenarios, mean transfer power is unchanged to 0.1 mW and the urgent figures show no
clear gain or loss. The p99 of the small ones is still about ten minutes; its cause was not traced.

## One call and one record

The three fixes above had each added a method to `Sessions`, and two tables remembered recent
sessions. `Sessions.reopen` now takes a filter and one of three levels, and `PeerState` holds a peer's
backoff and invitation. A neighbour that is not among the last 12 session peers now waits for its
backoff unless it is dialed at once.

Reopening is not where notes are lost. Of 116 `no_session` notes in a `district` at `aeae0ac`, 108 were
in a market, as were 120 of 128 on the waypoint `ward`. InVS and SFHH had none.

Opening the responder's session before the initiator's confirmation would save one of about nine
one-way trips. It was not built: that confirmation carries the commit proof that fences a rolled-back
responder, which would otherwise answer from an old disk.
