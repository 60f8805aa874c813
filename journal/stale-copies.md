# Stale copies

## Problem

A copy keeps moving until its holder meets a device with the receipt. Figures are from
`./vikela simulate --file-scale 1024` on `clinic` (reference generator, seed 1, no files), with temporary
counters, for one direction of a mean session at 83cbbc2.

| Age of the note | Under 1 day | 1 | 2 | 3 and more | All |
| --- | --- | --- | --- | --- | --- |
| Bodies moved | 11.8 | 6.1 | 2.1 | 1.1 | 21.1 |
| Already shown | 17% | 53% | 78% | 93% | 38% |

## The bound

I first gave the devices free, true knowledge: a vector clock of every inbox, merged at each session. No
protocol can know more. The last two rows keep the knowledge free, but pass it on only when an offer
shows that the peer lacks it.

| News of deliveries | Copies made of a note | Median control bytes, news not counted | Vectors sent in a session |
| --- | --- | --- | --- |
| Receipts only | 36.9 | 2,959 | |
| Flooded, from every destination | 29.2 | 2,623 | |
| Flooded from hubs, used in the sender's village | 31.1 | 2,687 | About 4 (estimate) |
| From hubs, in answer to a stale offer | 32.7 | 2,799 | 0.54 |
| The same, only if there is no receipt to answer with | 33.4 | 2,767 | 0.42 |

I had expected most of the 38% to be avoidable. Only 21% of all moves are: the rest happen before any
chain of contacts could have brought the news. A flood saves under 300 bytes and needs about four signed
vectors of 200 to 400. Answers get two thirds of its gain for a tenth of its bytes.

## Options

| Design | Why not |
| --- | --- |
| Unsigned cursors that only freeze a copy | One false vector would stop a whole village's notes to its clinic. A bad carrier today harms only the copies that it is given. |
| Unsigned, and used only by the peer that heard the destination | 74% of the moves are between two workers, who seldom meet a clinic |
| Freeze copies older than a delivered note from the same village | It freezes exactly the late notes, which decide the 72 h share |
| Receipts from a hash chain, so that one covers its predecessors | [Cumulative purge](receipts.md) saved 1%, and a gap would look delivered |
| Entries of key tag and sequence, without the sender | Two senders with one 24-bit tag would purge each other's notes for a month, and a tag can be searched for |
| **Signed reports by sender and key tag, sent in answer to offers** | Built (0795a83) |

The key tag in each entry lets a device match an offer, which names nothing else, and keeps a sender's
reused sequence from matching after a rollback.

## Result

| | Copies made | Median control bytes | All control, MB | Urgent 24 h / 72 h ratio | Receipt p50 / p90, h |
| --- | --- | --- | --- | --- | --- |
| No reports | 37.0 | 2,943 | 192.5 | 0.886 / 0.997 | 45.8 / 91.1 |
| **Reports** | 33.3 | 2,927 | 185.3 | 0.889 / 0.996 | 46.1 / 91.7 |
| Listing 36 h instead of 72, and none for a peer that brings only duplicates | 33.7 | 2,927 | 184.4 | 0.887 / 0.996 | 46.1 / 91.5 |

A tenth fewer bodies are sent and written, for no more bytes. Signing, verifying and indexing take 2% of the
run's CPU time, about what the saved moves would have taken. Receipts do not arrive sooner. The remaining
stale moves belong to the router: 57% of all moves pass on a last token.
