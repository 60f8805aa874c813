# Districts

**Problem.** Every device replicated every publisher's log. In `nation`, where each district lists every title, the catalog was
55% of a market's CPU. The roster grows with the programme too. The catalog is scoped; the roster is only modelled.

## The catalog

A log has a scope: the nation, or one district. A session reconciles the scopes that both ends replicate, and numbers only their titles.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the scope is | In the log's nonce, whose lowest bit was always 1. It is signed, and earlier logs are national with no migration. | A new field: 0.5.0 would get no district's titles or alerts. The publisher's present district: her titles would move with her. |
| Agreeing on scopes | Each end derives them from the roster, and states its own only if they differ. A disagreement costs bytes. | A negotiation: a round trip, and 0.5.0 has none |
| A withdrawal | In the scope of the listing that it ends. Counts and keys come from that scope and the nation's. | All national: one district would withdraw a video from all. The signer's scope: a district would delete the custodians' copies of a national title. |
| An alert to everyone | National, whoever signs it | The signer's district: a wrong cell in the register would silently keep an alert from the country |
| Custody after a move | The mover keeps the former scope while she has a copy, and releases by the usual order. Her former district stops counting her. | Ranking her last: a peer with an older roster ranks her earlier, and both could release |
| Her other copies | They stay until evicted, and never return to custody | Deleting them at once, my first version: the burn test forbids an eviction while there is space |

Two districts whose 27-bit tags collide share a catalog: once in 27,000 programmes of 100 districts (computed).

### Numbers

Smaller and shorter than the presets, with 40 villages in each district, 300 titles, facilities, and `--routine-ttl-days 3`. One run each, at
`--file-scale 1024`. The control is the same scenario without the `district` column.

| | Devices | Control kB, p50 / p99 | State kB, p50 / p99 | Catalog kB, p50 | Unmet requests | Urgent between districts, 24 h / 72 h |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 31, 5 days (1 of warm-up): 1 district | 616 | 301 / 4,236 | 1,003 / 4,943 | | 69 of 119 | |
| 10 districts | 6,160 | 310 / 4,465 | 1,017 / 4,714 | | 726 of 1,194 | 42 / 170 of 275 |
| Their control | 6,160 | 359 / 4,645 | 1,012 / 4,760 | 164 | 678 of 1,194 | 42 / 172 of 275 |
| Seed 32, 10 days (5): 1 district | 336 | 636 / 5,894 | 1,183 / 5,047 | 29 | 32 of 62 | |
| 6 districts | 2,016 | 646 / 6,407 | 1,148 / 5,214 | 29 | 163 of 355 | 5 / 63 of 112 |
| Their control | 2,016 | 714 / 6,435 | 1,143 / 5,187 | 173 | 158 of 355 | 5 / 63 of 112 |

State is `peak_state_bytes`, which omits the catalog and the initial roster. With that roster it still grows with the programme.

Scoping meets slightly fewer requests than the control. I guessed that this was the start, when ten districts' listings announce a title
sooner than one. The longer run refutes that as the only cause: from day 5 on, 112 requests completed only in the control, and 73 only with
scopes. [The cause](release-measurements.md#unmet-requests-with-districts) is identical content that crosses borders. Both are about as good as a single district.

### Wrong guesses

- A cut is signed from one device's catalog. On another district's device it kept nothing, and suspended all the publisher's titles.
- I deleted a former district's pages when a session ended. Two sessions can end in one step.
- A team's entry was void if a move had no higher version. Versions do not tell what a signer knew, so a revocation was lost.

## The roster: a model

Three districts of five devices and one office. Each of 2,000 histories has 160 random revocations, facility keys, moves, notes and
contacts, and then eight rounds of the ordinary contacts. A revoked handset withholds its revocation. The group key is national, and a note
carries its sender's and destination's entries. The table counts the histories with each failure.

| A device replicates its district, and | A revoked handset got a key that excludes it | At the end, a device would still accept one | Other failures |
| --- | --- | --- | --- |
| Everything, as today | 0 | 0 | |
| The outsiders that it has met | 1,053 | 1,635 | |
| Those that any device of its district has asked for too | 1,046 | 1,635 | |
| The same, and it refuses outsiders with an older group key | 15 | 1,762 | Working neighbours refused: 1,533. A writer keeps a facility's old key: 169. |
| The outsiders that it has met, and every revocation | 0 | 0 | |
| Its district's outsiders and every revocation, with an entry only in the district that it names | 0 | 0 | A former district never learns of a move: 1,004 |

So revocations cannot be scoped: a stolen phone need only cross a border. As whole entries they would add about 6 MB a year at 100,000
workers and 30% turnover, so a compact signed set of withdrawn handsets must come first. A bitmap of the 250,000 indexes of five years
is 31 kB (computed). An index must stay in every district that it has had.

The model assumes that a fetch by id succeeds, and each district's facility meets the office. It has no restores, delegated keys or
replacements. The code also relies on a contiguous roster version, for the group key and for the counter's proof of a forgotten
revocation, and a partial roster has none.
