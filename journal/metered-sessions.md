# Metered sessions

## The problem

Release 0.5.0 treated an uplink as a radio: adverts on a control connection, and a new session for each piece of news. A note and
its receipt cost 1.7 to 9 kB beyond the note, an idle site about 30 MB a day on a busy hub, and each event visited every session.
A phone could not open one at all.

## What was built

One connection is one session that stays open. It runs the ordinary note protocol, but its peer is no neighbor: it is not in the
dialer, the neighborhood or the live paths, each of which takes time linear in its size.

**Interests, not adverts.** A peer's device and village are implied, and it declares others in 2 or 3 bytes each. The accepting end
indexes sessions, copies and rumors by interest, so a note or receipt finds its sessions in constant time. Steps flush only the sessions
that changed, and timers moved from a scanned array to a heap.

**Several hubs.** Three designs were weighed, and only the last was built.

| Design | Why not, or why |
| --- | --- |
| Every note to every hub | Two crossings for each leg, against a target of 1.2 |
| A home hub for each village, by hash, to which other hubs forward | Needs no presence, but strands a note if the destination reaches only another hub |
| Hubs tell each other the interests of their connected peers | Correct under any partition that leaves a path of two hubs. The hash only spreads phones. |

A site keeps sessions with two hubs and uses one. With a single session, a clinic would notice a paused hub only at its next keepalive.
A link *stalls* after 1.5 s plus two round trips plus its unacknowledged bytes at 2 kB/s. That closes nothing and only moves new work
to the other hub, so a false alarm costs an offer. An urgent note with no receipt after 2 s sends a keepalive, which covers a hub that
pauses just after it took the tokens.

**Dozing.** The first version closed a phone's link after 7.5 s, so an urgent note for a phone in coverage waited for its next poll. An
idle open link costs nothing, but each push wakes the modem for 5 J. So both ends now skip the flush of a silent link unless it has
urgent work. That one rule holds back routine notes, rumors, roster entries, catalog rounds and reports, with no change in those features.

**When to dial.** One token bucket fills with a fifth of the energy budget. Polls spend its upper half, routine notes down to a quarter,
a new signal down to 0, and urgent notes go into debt. Wakes in 3 days of a 6,000 J budget (`UplinkCostTest`):

| Coverage | Joules |
| --- | --- |
| Steady | 1,080 |
| Returns every 30 s | 1,310 |
| The same, with dead hubs and an urgent note | 1,355 |
| Ended, unreported | 105 |

**The byte limit** is a sliding window of 30 days on the age clock. A calendar month would depend on the date, and a leaky bucket
allows twice the limit in one month. A total is written ahead to the commit counter in units of 16 kB, which also works on a full disk.

## What each change gains

Bytes of frames beyond the sealed note, for one 3 kB note and its receipt, with one change undone at a time:

| Variant | New session | Open session |
| --- | --- | --- |
| As built | 732 | 165 |
| Every note is offered before its body | 732 | 210, and one more round trip |
| Every rumor is offered before it is sent | 774 | 207 |
| A commit proof in every step that commits, as on the radio | 868 | 254 |

The dialling end offers in the flight that ends the handshake, so the first body leaves after three round trips: TCP, Noise and the offer.

The goal of 150 B is missed by 15. Sending the tokens with the body would save two frames and a round trip, but a cut would then leave
a carrier's only token in doubt, and `TOKENS` would need a form for bodies that were not staged. It was not tried.

## Wrong guesses

- *A gateway's claim to reach a device covers it.* A courier who had left coverage still claimed the sender, and the hub kept the
  receipt from the sender's village. A dozing peer's claims now count only while it is awake.
- *A dozing phone needs no route from other hubs.* The burn test (seeds 52 and 130) stranded notes with no spare token. Hubs now tell
  each other of dozing devices, as a route that excludes no other.
- *A body in transit can wait like a routine note.* It is dropped after a minute, and a phone polls less often (seed 64).
- *A poll needs half of the bucket.* After one push the next poll was beyond the hub's timeout, so the phone closed its link and missed
  the next urgent note. A poll after 33 minutes may now use the lower half.
- *A reload may dial at once.* A phone with a full disk failed a commit in each session, and dialled 12,000 times in 6 hours. Uplinks now
  share the radio's backoff after failed commits.
- *A radio's reset causes no event.* It now reports its network, so a device that could not load, for lack of space, reset it in an endless
  loop (seeds 11, 29 and 31). That report no longer causes another attempt.
- *Declining custody is harmless.* Eviction for lack of flash took a copy with no custody to have two custodians, so a hub dropped a
  title's last copy (seed 83). It now checks.
- *A body in transit needs only its predecessors.* A restored site's note with one token reached its facility through a hub, but had to wait
  for a predecessor that the site no longer held, and 38 later notes waited behind it. Only a direct session could say that a note is the
  oldest pending one. A signed claim now accompanies that body, through hubs and carriers alike.
- *The cache policy can value a relayed title.* It could rank a delivered title above an awaited one, and only repeated sessions had worn that
  value down: 28 of 30 titles crossed a cache of five. A relayed copy that nobody awaits now gives way to a title that somebody does.
- *A hub can settle tokens like a phone.* It remembered its last 256 sessions, which is minutes. It now remembers 131,072 metered ones.
- *A file round after each change is enough.* A hub kept a site's ended requests for 40 hours, and fetched their titles again through
  its small cache. A peer's summary now ends the demands that only it had stated.

## Not done

- A hub keeps 131,072 copies and 65,536 receipts, like any device. A forgotten receipt is fetched again by the sender's next offer.
- One peer may place an eighth of the buffer, or a quarter with urgent notes. Forged receipts and false interests from an enrolled handset
  have no such quota: they cost others time and bytes until it is revoked.
- Requests for titles do not pass from hub to hub.
- A hub holds back roster entries for a dozing phone until its next poll, except that phone's own withdrawal.

The signed claim in transit was reverted for a time, [on a false alarm](claim-in-transit.md).
