# Signal, relays and visits in the planner

## The problem

`plan` gave its best single relay 0.3 points, while a contacts-only model of irregular wards gave one in each village 15
(35% to 50%). It also knew nothing of hubs, of senders who walk to a relay, or of money.

## Can both figures be right?

Yes. They differ in the number of relays, and in what already does a relay's job. All rows are the oracle's points on
`examples/programme`, from `plan --kinds relay --changes 1 --simulations 0 --effort 0.25`. Half of the senders walk.

| Programme | In time today | Best relay | One in each village | With visits | Hub | Hub, relays and visits |
| --- | --- | --- | --- | --- | --- | --- |
| The example | 32.8% | 0.3 | 2.8 | 7.8 | 18.2 | 26.6 |
| A: `worker_lead_chance=0` | 30.7% | 0.4 | 3.2 | 8.9 | 17.2 | 27.1 |
| B: A, and `courier_meeting_chance=0.2` | 26.0% | 0.5 | 5.2 | 12.1 | 17.0 | 30.4 |
| A, and `courier_meeting_chance=0` | 23.6% | 0.7 | 6.3 | 13.9 | 16.6 | 32.2 |
| C: every round is daily | 45.3% | 0.6 | 5.5 | 14.9 | 18.8 | 32.5 |
| B and C | 30.4% | 1.1 | **11.3** | 24.9 | 17.5 | 42.7 |

- A relay helps little beyond its own village, which is one of 40. That alone turns 0.3 into 2.8.
- A relay only stores. The example's couriers come on three days a week, so most notes are late wherever they wait. With
  daily traffic the gain doubles.
- The model's couriers are met by appointment, by the lead worker and two others, who act as a relay. When travellers
  mostly pass unannounced, as on irregular wards, the gain doubles again.

I had expected the lead worker's daily contacts to explain the gap, but they are worth only 0.4. The irregular wards were
not converted to a programme, so this shows that the model gives over 10 under their conditions, and not that it gives 15.
It still has no travellers who pass *through* a village, and so understates a relay on a busy road.

## What was wrong

The search ranks single changes, so it never showed a reader the sum over villages, or the visits that nearly triple it.

| Option | Result |
| --- | --- |
| Make a hub one more kind of change | Rejected: it would count as one change like a relay, although every phone then needs data. It would also alter every existing plan. |
| Add visits to the sampled movements | Rejected: the sample has 256 referrals a day whatever the real rate, so the visits would carry other notes too often. |
| **Value rollouts beside the search, with entered costs** | Chosen. The example's present share and best relay are unchanged. |

A hub joins the centres that have a signal into one vertex that keeps notes, as uplinks already did. A visit moves only its own
referral, and only where the centre stores notes. The gain tables therefore stay exact with both; `EvaluatorTest` compares them
with a new flood, and the flood with the oracle. Every phone is taken to have credit, and none a signal at home.

## Simulation

Scenarios now have `hub`, `mains` and `coverage.csv`. An uplink between two sites remains a permanent contact, because coverage
would join every such pair through the hub. In one simulated week of the example, the handsets delivered 29.9% today and 59.9%
with a hub, relays and visits (oracle: 30.1% and 60.1%), with no violation. That is 30.1 points against the planner's 26.6. I did
not separate one week's noise from the other notes that a simulated visit carries.
