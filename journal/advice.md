# Advice to senders and travellers

## The problem

An urgent referral's median time was 22 h, of which 18 h passed before any copy left its village. In a contacts-only
model, prompting people gained more than any router. The app said who had a copy, but not whom to give one.

## Options

| Option | Result |
| --- | --- |
| Name the device with a role such as `post` | Rejected: a device knows no roles, and a post may be broken or far from any route. |
| A mains flag in the routing advert | Rejected: it costs bytes in each session, and the recommended relay is a phone on a charger, which has a battery's budget. |
| Name any villager with a route of under 36 h | Rejected: it advises a walk that is no better than waiting. |
| **Compare the routes that peers have already advertised with the sender's own** | Chosen. It adds no byte to the radio and no row to the store. |

The others were rejected by reasoning; only the chosen one was simulated.

A route's *reach* is the expected discount on one copy that always moves to a better carrier, so its logarithm is a delay.
The sender's own includes its expected meetings, which makes it the cost of waiting. A peer's comes from its timetable
at this hour. Without one it is the weekly mean, plus whatever night the sender expects; otherwise every peer would look
better at dusk. A route through a hub is the way to an uplink plus the destination's own. A peer must beat the sender and
every known taker by three hours. That margin and the relay's ratio of 1.5 are first guesses, and were not tuned.

Reading the history uses its own copy of the daily estimate, so an app that polls changes no advert.

## Does it help?

`scenario generate ward --seed 101 --titles 0 --days 17 --warmup-days 10 --signal-percent 50 --market-size 100`, whose
coverage is assumed. A temporary probe in `WorkloadClient.sendNote` printed the advice for each urgent note. Workers sent
1,711 on days 10 to 14: 1,666 got a visit, and 366 a signal. For a random half of those 1,666, a second run added
one contact of 120 s with the first advised device, 30 minutes after the note or after 06:00. A third run gave the
same senders a random worker of their village. The router alone moved the tokens; nobody used **Hand over now**.

Each cell is the median delay, and the shares shown within 6 h and 24 h.

| First advice | Notes | Waiting | A random neighbour | The advised device |
| --- | --- | --- | --- | --- |
| All | 821 | 23.0 h, 17%, 54% | 20.7 h, 27%, 67% | **15.8 h, 44%, 74%** |
| `recipient` | 177 | 15.0 h, 37%, 88% | 4.7 h, 55%, 94% | 0.5 h, 100%, 100% |
| `relay` | 137 | 25.1 h, 11%, 43% | 22.7 h, 22%, 56% | 19.9 h, 29%, 69% |
| `route` | 129 | 25.5 h, 16%, 43% | 22.3 h, 24%, 58% | 20.0 h, 33%, 68% |
| `signal` | 378 | 24.5 h, 10%, 47% | 22.4 h, 17%, 61% | 21.1 h, 27%, 67% |

With advice, 54% of the notes came over an hour sooner and 4% over an hour later. The other workers' notes gained too, from
53% to 57%, because visits carry them as well; about four of the twenty points are therefore not the sender's own.

I had not expected a random neighbour to give 12 of the 20 points. Most of the gain is in making any second copy early,
and the choice of device adds 8. The added contact always succeeds, although a neighbour may be out, so these figures are
optimistic for every reason but `relay`.

A relay was named for 75% of the senders. It was the village's post in 96% of those, and otherwise its supervisor (45)
or a worker (5).

## Without habits

The same three runs on the first 21 days of an irregular ward (seed 21), which has no posts, couriers or signal. Nothing was
changed between the two wards. Of 1,559 urgent notes, 1,352 got a visit.

| First advice | Notes | Waiting | A random neighbour | The advised device |
| --- | --- | --- | --- | --- |
| All | 685 | 25.2 h, 16%, 45% | 21.8 h, 23%, 62% | **19.0 h, 38%, 65%** |
| `recipient` | 96 | 18.5 h, 30%, 72% | 6.2 h, 47%, 94% | 0.5 h, 100%, 100% |
| `route` | 577 | 26.0 h, 14%, 41% | 22.8 h, 20%, 57% | 21.7 h, 27%, 59% |

Half came over an hour sooner, and 7% later; the other notes rose from 43% to 50%. Where trips are random, the advised
neighbour is hardly better than any other at 24 h. A relay was named for 196 senders: their village's clinic for 185, and a
worker for 11.

Not measured: other seeds, the advice to find a signal, and the traveller's call at the relay. Whether workers follow any of it needs a field trial.
