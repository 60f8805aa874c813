# Stalls in a network whose links are all up

**Problem.** In [the outside check](outside-check-of-statuses-districts-and-gateways.md), notes behind a restored carrier waited for minutes
(seed 8047), and the attachments of a restored phone with a byte budget never arrived (8048). The records were lost, and neither seed repeated its
stall. So the causes below produce the same symptoms, but are not proved to be those of the two runs.

The existing checks could not see them. `RelayLivenessTest` starts its links after the faults, so every path is news and opens sessions.
`HubBurnTest` allows six hours, and `ProgressCheck` opens the sessions itself.

## Finding them

| Workload on `FixedNetwork` | Result |
| --- | --- |
| A minute of load and random faults, as in `faultcheck` | Only stalls of the billed phone, in 6 of 200 runs. Each new note opens sessions, which repeat every offer. |
| **Episodes of a few notes, with faults at the devices that have just committed one** | 16 of 2,400 episodes had an item pending after 120 s, most for 5 to 10 minutes |

My first suspects were wrong: neither a stale path nor set reconciliation had a part in any stall that I traced.

## Causes

| Cause | Fix | Test |
| --- | --- | --- |
| Only a copy with no spare token was ever repeated. A lost or refused token, or a lost receipt, changes no path, so nothing opened a session before the next periodic one. A note that was pushed to a hub with no offer did not even start the transit timer. | `OfferRepeater` | `UplinkRecoveryTest`, `ChainRecoveryTest` |
| A notice of a reset opened no session, so it stayed at the carrier that had dropped the note. | It is a change, like a receipt. | `ChainRecoveryTest` |
| A phone past 55% of its budget counted as online, so it ignored a neighbor's uplink. After a restore its fragments have no spare token, and each attempt went to its own uplink, which dropped them. | Such an uplink has the metric of a path that is a minute old. | `DataBudgetTest` |
| A hub retried a note that an awake phone had refused only to that phone. | The retry also goes to the sites beside it. | Only `RecoveryLivenessTest` with many seeds |
| A site gave a note that had come over its modem to a neighbor, toward a gateway whose route was the site's own uplink. | A site with an open uplink ignores such routes. | `GatewayUplinkTest` |

`OfferRepeater` and the two fixes after it left 2 of the same 2,400 episodes, both the first limit below; they were not measured apart. With all fixes, and
with paths that are fresh at the start of each episode, none of 3,000 took over 65 s. These sweeps replaced X25519 with a stub, for speed.

Of the test's own seeds 1001 to 1090, one failed: a note expired while its sender's disk was full, and was still `saved` two minutes later.
Nothing is left to deliver then, so the property now skips expired notes.

## How to repeat

| Option | Objection |
| --- | --- |
| Send every unconfirmed body in transit | An overloaded hub would get up to 256 KiB more from each sender every 10 s. Not built. |
| Only the sender repeats | Its next hop may hold a token while a later hop has lost one: 3 of 2,000 episodes. |
| Also repeat toward a hub on a battery | It wakes the modem for each note whose destination is offline. Not built. |
| **Every holder repeats the offer to its next hop, after 10 s and with backoff** | Chosen. An offer costs 8 bytes, and moves a body only if the next hop has none. |

One run of `simulate` each, with seed 100 and no files, before and after the first four fixes. Neither scenario has gateways.

| Figure | `clinic` 100, 6 days | `ward` 101, 12 days, 2 hubs, 40% signal, facilities, 100 faults |
| --- | --- | --- |
| Urgent notes within 24 h | 62.50%, 62.50% | 59.11%, 59.11% |
| Sessions | 20,654, 20,732 | 63,224, 63,633 |
| Median energy of a period, J | 1,922, 1,921 | 1,959, 1,960 |
| All uplinks, MB | | 582.4, 582.9 |

## Limits

- Paths expire after three idle minutes. A note that enters a local network there floods new ones, but one that waits at a hub does not. If its
  destination is two links or more from a site, in another village, it waits for the next periodic session. That ends once the site has learned the
  village: the test passes after a day, and fails after 200 minutes. Refreshing paths would cost the phones beside each relay a session every few minutes.
- A phone on a battery repeats an offer only along a live path. Toward a hub it waits for its next poll or periodic session.
- A gateway keeps its last spare token of a note that has already crossed, and sends nothing twice in a session. Releasing that token would make
  it circle, since the neighbors hand it back. With a copy limit of 6 that stalled 1 of 3,000 episodes, so the property has gateways only with 48.
