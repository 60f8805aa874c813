# Whom to meet in a crowd

This design was removed in 0.4.0, because no stock handset can run it. Commit `aed708b` has the code;
see [its successor](crowd-admission.md).

A market is the one time that most of a clinic's catchment is in range, but a device can afford only a
few dozen sessions there. With random partners (`crowd=capped`), 40% of the urgent notes whose
destination was present reached it within 120 s.

Each beacon therefore lists the sender's reach of six destinations, and a holder values a session by
the notes that the partner has not been offered. The router still decides what moves.

All runs are `ward`, seed 1, without files: 5,586 scored urgent notes and three markets. Runs that
differ only in `--seed` differ by up to 0.6 points, and the rest of the product changed between the
groups below, so compare within a group only.

| group | variant | urgent in 24 h | sessions in the run | control in a market |
| --- | --- | --- | --- | --- |
| A | `capped` | 50.04% | 49,362 | 815 s |
| A | By utility (carrier 3, resident 1.5), dialing in any round | 51.66% | 57,538 | 78 s |
| A | Carrier 1.3, resident 0.3 | 52.01% | 52,090 | 68 s |
| A | Carrier 3, dialing in every fourth round | 51.52% | 53,550 | 77 s |
| B | Carrier 1.5, every eighth round | 51.49% | 46,385 | 59 s |
| B | Carrier 1.5, every second round, `--seed` 1, 2, 3 | 51.59, 51.25, 51.68% | 50,600 | 57 s |
| B | Carrier 8, the same | 51.99, 51.72, 51.75% | 59,300 | 74 s |
| C | Carrier 8, `--seed 2`, a later router | 53.17% | 57,682 | 66 s |
| C | Carrier 30, the same | 53.06% | 63,092 | 77 s |

- Choosing by utility gains about 1.6 points, and delivers every urgent note to a present destination
  within 120 s.
- The third row suggested that fewer sessions cost nothing, and the carrier utility was lowered to 1.5.
  That was a conclusion drawn from noise. Over three seeds, 8 gains 0.3 points for 17 s of control
  airtime, and 30 gains no more. The default is 8, although it takes `market` over 1% of control.
- How often partner rounds come made no measurable difference. Short intervals were kept because they
  need fewer simultaneous sessions.

## Fewer, fuller rounds

Each partner round is a chain of dependent steps, so their number sets the speed of `simulate` and
`replay`. With at most 120 dials a round, longer intervals cost notes: 0.888, 0.886 and 0.883 of the oracle
at 2, 6 and 12 rounds. With 300 dials they do not. `district`, seed 1, with files, at 7b4a0d1; means of
three `--seed` values:

| interval, carrier utility | 24 h ratio | control airtime | copies made | median control bytes |
| --- | --- | --- | --- | --- |
| 2, 8 | 0.886 | 1.47% | 31.0 | 3,615 |
| 4, 8 | 0.886 | 1.31% | 30.5 | 4,148 |
| 6, 8 | 0.887 | 1.15% | 30.1 | 4,671 |
| 6, 20 | 0.887 | 1.23% | 30.1 | 4,479 |

**The median session grows as total control traffic falls,** because the sessions that disappear are the
small ones. The default is 4 and 20. An interval of 6 is as good for devices, and was passed over only
because of the 4 KB limit on that median. [Later](market-exchange.md) it became 8, with three dials a round.

## Receipts

Broadcasting each receipt once takes about 30 short bursts. It was expected to cut stale transfers
sharply. On `market`, seed 1, at 48abb7e, it hardly does:

| `crowd.broadcast_receipts` | copies made for each note | outcomes learned in the market | median time to an urgent receipt | control |
| --- | --- | --- | --- | --- |
| 1 | 31.6 | 1,946 | 49.4 h | 82.9 s |
| 0 | 31.8 | 1,944 | 49.9 h | 84.0 s |

Broadcasts wait until arrivals slow down, and about half of a market's note bytes have moved by then;
offers in those sessions are answered with receipts anyway. It stays on because it costs nothing. It
was not measured by itself on a later market, when buffers are older.

A destination's beacon lists its last notes, so that holders of other copies do not dial it. At first
that stopped the sender too, which then never fetched its receipt: a black-box fault run found a note
still `saved` after three gatherings with its destination. The sender now dials because of the listing.
