# Sharing a narrowband channel

**Problem.** A LoRa link at spreading factor 9 moves 220 bytes a second, for a tenth of any hour. Villages hear their clinic but not each
other, and a KISS modem promises no carrier sense. A session of release 0.5.0 could not move a 1 kB note at 300 bit/s, since it timed out on a whole frame.

**Method.** `HiddenVillagesTest`, seed 100, one run of each row, in virtual time. No real radio was tried. Each village has 31 referrals in 10 working
hours, of 1 to 5 kB, each after 2.6 routine notes on average. They reach the gateway at once, and no carrier helps. Frames are lost at 10%.
*Bytes* are those of all frames, without preambles, for each byte of notes. The variants were temporary patches of `Station` and `AirtimeBucket`.

## A link under the session

I kept the handshake and records of every other session, and put a reliable byte stream under them. A design with `Noise_KK` and one cipher for both
layers would save about 12 bytes a message, but would be a second handshake, and needs the peer's roster entry beforehand. The link's 6 bytes of tags
use the programme's first group key, so a stolen handset can disturb a link. It could also jam it.

A frame has no address: a tag that covers the two station ids and the whole counter says whose it is. A data frame has 11 bytes of overhead.
The link's acknowledgement stands in for the session's frame that only counts received records.

| 1,000 random bytes and their receipt, open session | No loss | 10% loss |
| --- | --- | --- |
| The gateway's own note | 1,277 | 1,453 |
| A carried note, which is offered first | 1,317 | 1,509 |
| The same to a facility, with its signature | 1,445 | 1,657 |

## Random backoff or polling

*Backoff* sends each burst unannounced, and retries after a random, doubling delay. *Polling* asks first, and the clinic's grant silences the hidden villages
for the burst. A clinic that polled idle villages in turn was not built: it would spend its own duty cycle on them.

| Shown within an hour; bytes | Backoff | Polling on request |
| --- | --- | --- |
| 4 villages, 1,760 bit/s, 2 days | 84.7%; 1.77 | **96.0%; 1.30** |
| The same with bursts of 4 frames, not 9 | 64.9%; 2.23 | |
| 10 villages | 35.8%; 3.64 | **89.0%; 1.37** |
| 4 villages, 980 bit/s | 30.2%; 2.15 | **68.5%; 1.33** |
| 4 villages, three times the load, 1 day | 20.7%; 2.03 | **35.2%; 1.30** |

Backoff lost everywhere at 10% duty, so it is no setting. Loss and headers alone cost 1.16.

## The duty cycle

A ledger on flash needs a commit for each burst, and a restored image has an old one. A token bucket that starts empty needs neither: its capacity, an hour's
refill and one frame add up to the limit. The price is that the capacity is missing from the sustained rate.

| Capacity, of an hour's airtime | 980 bit/s, 10%: in 1 h | 5 villages, 3,125 bit/s, 1%: in 24 h; the clinic's airtime |
| --- | --- | --- |
| 2% | 60.1% | |
| 5% | 68.5% | 71.0%; 1,544 s |
| 10% | | 89.0%; 784 s |
| 15% | 62.1% | 89.0%; 592 s |
| 25% | | 85.2%; 485 s |
| **5%, or 10 frames up to 12%** | 66.5% | 89.7%; 666 s |

**I first chose 5% throughout, which was wrong at 1%.** The bucket then held two frames, so each had a grant and an acknowledgement of its own, and on a
simulated ward the clinics' airtime ran out while their villages used 30 to 60% of theirs. Even backoff beat that (87.1%).

A backlogged link moves 15.2 bytes of notes a second. Full frames with no header, for the whole duty cycle, would move 18.4. An exact ledger in memory could
win back the bucket's 5%, if each start began with three minutes of silence. I did not build that.

## Ages

A note's age is stated when it is queued. I first counted only the time since its first bytes arrived, and thought the rest rare. `check` found nine notes
in 16 days of one ward that were shown as hours younger than they were: a link had failed just after the answer to their offer. Each message now has its
queueing time, and each request the sender's present time. That costs about 11 bytes a note.
