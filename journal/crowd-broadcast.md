# Broadcasting files in a crowd

This design was removed in 0.4.0, because no stock handset can run it. Commit `aed708b` has the code;
see [its successor](crowd-admission.md).

## Roofline

Broadcast runs at 500 kB/s and loses 10% of frames at each receiver, so 200 MB need at least 444 s.
That costs each receiver 222 J and the senders 400 J, of a 6,000 J budget. Unicast takes 100 s and 50 J
for each receiver, so broadcast saves airtime from 5 receivers on, and always costs a receiver more
energy.

## Repair

Only the last option was built; the others are estimates.

| option | frames for each block | remark |
| --- | --- | --- |
| Retransmit on request | about 3 for 300 receivers | Needs reports from everybody |
| Reed-Solomon for each burst | 1.21 | Table multiplication for every byte |
| Random XOR parity for each burst | 1.23 | No state between bursts, no reports, about 100 lines |

A segment of 112 blocks gets 26 parity frames, three standard deviations of loss plus 2. The video then
takes 503 s, 88% of the roofline. Parity frames are coded chunk bodies and count as payload: they are
19% of broadcast airtime. The few receivers that still miss blocks get them by unicast.

## Getting the video to 95%

The channel was 90% full from the first run. What bound was energy and priority. `market`, seed 1:

| change | video whole | requested bytes |
| --- | --- | --- |
| First version | 67% | 45.3 GB |
| Own requests may overdraw 6% of a budget, and take broadcasts while the rest is affordable by unicast | 86% | 61.6 GB |
| Listening leaves 300 J for requests | 99% | 68.2 GB |
| After changes to listening and energy margins, and with partners dialed in common rounds | 73% | 63.6 GB |
| Receivers keep listening to a slowed burst, and requests are valued by their bytes | 96% | 67.4 GB |
| Unicast repairs keep the priority of the broadcast | 99% | 68.7 GB |

- On day 2 clocks are still converging, and listening had left over a third of the attendees with less
  than the 250 J that the video costs. The overdraft alone could not help those whose battery was
  really empty.
- A burst shares the channel with a hundred sessions and can take several times its airtime. Receivers
  had a fixed timeout, and tracked bursts by sender, so a sender's next assignment replaced a late one.
- Valuing a request as 1 whatever its size minimizes unmet requests, but put the video behind every
  form. Valuing all requests by bytes cost rare titles on `district`, so it now applies only to titles
  that many attendees request.
- With broadcast off (`crowd.min_broadcast_receivers=100000`, at 48abb7e), the same schedule gives 6.5 GB
  and 4.7%, against 68.6 GB and 99.7%.

## Senders

A sender is assigned again only after it has reported, so a dead one costs one burst. The first rule
also waited for its burst to end, which let it send in one round of three; with few holders a crash
then stalled the channel for 42 s. A sender may now be assigned in every second round, and the deputy
is chosen among devices that do not send. The crash of a title's only holder stalled a crowd of 30 for
good, so a long broadcast of a popular title is preceded by one unicast copy.

## Still open

At 1,000 devices 92% get the video. Those who do not are mostly short of energy: bursts are slower there,
and a device with an open link pays for every broadcast on the air. Reserving whole rounds for sessions
should help, and is untried.
