# Custody of the last copy

## Problem

A cache that evicts by popularity drops the last copy of a rare form. A device sees about six peers
a day, so it cannot count copies. Custodians can be wiped, and two custodians can each believe that
the other has taken over.

## Who is a custodian

| option | verdict |
| --- | --- |
| The publisher alone | One wipe loses the title. |
| A fixed number of custody tokens | Wipes destroy tokens and nobody notices. An old disk revives them. |
| Any holder with no recent evidence of a custodian in its village (chosen) | Repairs itself, and needs nothing but a village's own gossip. |

The chosen rule pays twice. "No custodian in my village" is also the signal that tells a traveller
what to bring home, and a village never loses a title that cost market airtime to import.

Evidence is an age, rounded up at each hop. Counters that each device advances at its own daily tick
were rejected on paper: two devices that meet between their ticks keep each other's evidence young
for ever. Sending a 4-bit age for every title costs 300 bytes each way. A device sends one bit for
"under 4 days old", and the peer answers with ages only where that bit is clear.

A phone may have been off for months, and its age clock does not count that. Evidence from before a
restart therefore steers prefetching, but never permits an eviction.

## Release

A market broadcast gives a village about three custodians of each title. Without release they would
fill the quota: on `district` seed 1, custody was taken for 2,010 GB and released for 1,118 GB, against
509 GB of distinct titles in villages.

Transfer ids with acknowledgements, as notes use, need durable state for each handover and a rule
for crossed ones. A total order needs neither: custody only moves to a device that is earlier in a
pseudorandom order of the title, so the earliest custodian never releases. An old disk can only add
custodians, so fencing drops nothing.

Releasing on second-hand evidence would merge duplicates faster. It was rejected because a chain of
releases could then rest on a custodian that had been wiped for longer than the 7 days promised.

A wrong guess, caught by a test: three crossed sessions do not always leave exactly one custodian.
A device can release to an earlier peer and, in the same second, accept a later peer's offer. That
errs on the safe side and merges at the next meeting.

## Small caches

`district` seed 2 without notes, with 500 MB caches and every publisher wiped on day 14, lost 9 of
600 titles. Common titles had filled the custody quota (222 of 250 MB on average), so a rare video
that left its village found no custodian and was evicted, and at home the publisher counted as the
village's custodian. Two changes were made together and not measured apart: the publisher no longer
counts, and a title that only one other village has may take the quota to 90%.

| | titles lost | on 3 devices in 2 villages on day 14 | requests unmet, of 4,175 |
| --- | --- | --- | --- |
| Before | 9 | 90.7% | 1,029 |
| After | 0 | 97.2% | 973 |

The larger quota first applied everywhere. Two tests then failed for a real reason: in a small
network, the publisher's only neighbour filled with custody that it could never pass on, and had no
room for its own request. It now applies only in villages of 20 or more.

## What it cannot do

A title is lost if its publisher is wiped before any peer has a whole copy. With 638 old or empty
disks among the 375 devices of `clinic`, 9 of 75 titles were lost to disk faults, with no violation.
That run left files almost no energy in the first three days. Copies of a title that has not left
its village now use the custody energy class, not the prefetch class.

## When the publisher is the only custodian

Caches with no room for more custody trusted week-old evidence of a wiped publisher, and evicted last copies
([black-box-faults.md](black-box-faults.md)). The test was rebuilt for `simulate` as 20 separate networks. In each,
ten workers hold three titles apiece; one publisher has 14 titles and is wiped at hour 44, and the workers then
request a second publisher's ten. So 24 titles compete for 30 slots, and every rule trades requests for titles.

| rule for a copy with no known custodian but the publisher | last copies evicted, of 280 | never left the publisher | requests unmet, of 3,800 |
| --- | --- | --- | --- |
| None (`7f5d112`) | 25 | 1 | 248 |
| Custody may fill all but one slot; protected after two days without news | 3 | 4 | 1,536 |
| Only a request evicts it, and last | 13 | 11 | 259 |
| After 12 hours without news, evicted only if a holder earlier in the title's order was met | 0 | 3 | 2,247 |
| Evicted last; after 18 hours without news, only if 7% of recent peers held it | 11 | 1 | 300 |
| The same with 10% (chosen) | 7 | 1 | 365 |
| The same with 14% | 5 | 1 | 454 |
| The same with a threshold from 15% down to 5% by position in the order | 10 | 1 | 382 |

The fourth rule is the only one with a proof, since the earliest holder never evicts. But its evidence cannot be
relayed, so several holders keep each title and the network stops serving requests: 53% were unmet even with no
wipe, against 12% before and 17% with the chosen rule. With 6 titles from the wiped publisher no rule loses any.

The third rule kept relays from replacing a common title with one that had not left the publisher. Retuned
weights had the same effect, until the import term was made to fall with the copies seen on peers.

## Two named custodians

The chosen rule above still lost titles: a courier held the only other copy, the publisher was wiped, and the
courier evicted within its 18 hours of trust. It is replaced by the fourth rule's idea with evidence that
names its custodian, and can therefore be relayed and counted.

| rule, in an exhaustive model of six holders and one lost disk | result |
| --- | --- |
| Evict on two custodians, with the old take and release rules | Deadlock: custody merges into one device, and without a publisher nobody can evict |
| Take custody below two known; release for two earlier ones, publisher first (chosen) | No loss and no deadlock |

That deleted the 18 hours, the 10% holder share, the 90% quota for scarce titles and its village size limit.
A village's copy remains as a cache policy, and its holder is a custodian because that costs nothing more.

Relaying two names for each of 600 titles would add about 3.6 kB to a session. Instead a summary lists its
sender's custody, every peer remembers three custodians a title, and names are sent only for copies whose
holder says that it lacks evidence. A test showed a gap: a publisher never learned that its receiver had taken
custody, so it could not tell later receivers. The receiver now says so at once.

On `district` seed 1, custody and village copies together take 188 MB at the median and 1,016 MB at p99,
among devices that ever held any.

A full disk is the exception: a custodian gives up its largest copy if an urgent or incoming note does not fit.
That counts as one lost disk, which the other custodian covers.
