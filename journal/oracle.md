# Oracle: earliest arrival for 420,000 notes

Every report needs the oracle, and a district is meant to simulate in 60 s, so the oracle may take
a few seconds. The input is 184,000 contacts, 12 markets of 400 devices and 420,000 notes. A note
can cross several contacts that are open at once, so one pass over contact starts is not enough.

Times are single runs on one thread of a shared 32-core machine, `district` seed 1, JDK 17.

## Options

| Design | Cost |
| --- | --- |
| Dijkstra per note | 0.5 to 1 ms a note on a sample of 1,000, so 200 to 400 s for all. Kept for the path of a single note. |
| A vector of latest departures per device | Not built: n² entries, 40 GB or more for 100,000 devices. |
| One sweep per batch of notes, one bit per note | Chosen; see below. |

Devices that open contacts connect share one immutable bit set. A new contact costs one union, and
a reference assignment per connected device. A gathering is one extra vertex, which gives a market
400 edges instead of 79,800.

| Notes per batch | Arrivals | Receipts |
| --- | --- | --- |
| 64 | 17.3 s | 8.6 s |
| 512 | 6.4 s | 4.4 s |
| 4,096 | 2.0 s | 1.4 s |
| 16,384 | 1.8 s | 1.1 s |

The union work is the same for all sizes. With about three days of contacts swept per note it is
420,000 / 64 words × 26,000 contacts = 1.4 GB written, an estimated floor of 0.2 s. The rest is
traversal, which a larger batch amortizes. 4,096 is close to the plateau and needs 51 MB of bit sets
per thread for 100,000 devices, against 205 MB at 16,384. Batches are independent: three threads
take 0.9 s.

## What was wrong at first

The test compares both algorithms with flooding in unit time steps on random graphs.

- The path search treated a gathering's vertex as a device, so the market stored a note after its
  carrier had left and reported a hop between two devices that were never there together. It now
  expands a gathering into pairs with overlapping attendance. The sweep had the same flaw where the
  last device leaves at the instant the next arrives; it now clears an empty gathering.
- For a note submitted after the scenario's end, the two algorithms disagreed.
