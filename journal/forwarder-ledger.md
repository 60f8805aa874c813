# The forwarder computes due posts and subtracts a ledger

## Problem

The forwarder of 0.5.0 followed the inbox log, in which an entry changes without a new index. Each kind of change had its own
tracking: incomplete entries, outcomes, deleted indexes, retractions, attempts, refused notices, a review window and rescans.
That was 2,312 lines in eleven classes, and three wrong answers remained:

- A form that was retracted after a post without an answer was shown as "In the records system".
- To tell a failing note from an outage, it posted a later note. If the outage ended just then, that note arrived first.
- A post could repeat under its key with other names or another index.

It also rewrote its whole cursor file before each post, and that file grew with every refused or incomplete entry.

## Design

`DuePosts.compute` maps an entry's present state and the ledger to the posts and marks that are left. The forwarder calls it for
each entry of the change feed, and again before each attempt. A late file, a restore, a rejected retraction and a retry are then
one case: the entry changed, so compute again.

- **The ledger** has a row for each idempotency key. A restore or wipe of the device cannot change it, and an accepted post is
  never sent again. The fields that can change on the device are kept from the first attempt until acceptance.
- **A refusal holds only while the entry shows it.** Without the `set_aside` mark the post is due, so a lost mark needs no repair.
- **`forwarded` follows only an acceptance.** An unanswered post of a note that is then withheld sets `possibly_forwarded`.
- **Two cursors are saved.** One precedes the oldest unfinished entry. The other is the end of what was read, and only detects
  a restore. With the first alone, a restore to a point between them would erase marks unnoticed.
- **What can become known later is a notice with its own key:** a correction, a repeat, a decision about a retraction, a withdrawn form.
  `corrects` inside the note's payload would have changed the bytes that a 0.5.0 member posts under the same key.

## A failing note or an outage

A note that always gets 500 and an outage of the same length give the same answers, so no count or timeout tells them apart.
Only another post that succeeds does.

| Evidence | Verdict |
| --- | --- |
| A later note of any sender (0.5.0) | Reorders a sender's notes if the outage ends just before it. A retraction can precede its referral. |
| HEAD | Many servers answer it while their database is down. |
| A repeat of a note that was accepted earlier | A receiver that answers repeats from a cache would have every note of an outage set aside. Argued, not run. |
| **A new note of another sender, seven more failures, and a repeat of that note before and after the last** | Chosen. It never reorders. |

The cost: while nobody else writes, a note that always fails holds back its sender's later notes. That is a delay, and the app
still shows them. The log names the note, and `vikela inbox --skip` sets it aside. Four tests had a single sender whose later
notes overtook; they now have a second sender. The test that expected order after an outage of five posts covers every length up to 26.

## Corrections on an OpenRosa server

ODK Central's source answers 404 to a `deprecatedID` that it lacks, and 409 to a version that is no longer current.
KoboToolbox answers 400. So a corrected original is not posted, as another member may already have replaced it. A correction is
posted unchanged; after 404 or 400 it is posted with each older id of its chain, and at last without one. Removing the
`deprecatedID` at once was simpler, but leaves two submissions when only a middle version is missing. Neither server was run.

## The ledger's file

| Option | Verdict |
| --- | --- |
| One JSON document, rewritten | The cost of a post grows with the rows. |
| SQLite | No compaction to write, but a binary file with companions, where users have had one text file. Not built. |
| **JSON lines, appended, with one sync before each post** | Chosen. Compaction is amortized. A start reads all rows. |

The rows were first kept in the heap, at about 1 kB each. An index of offsets in the heap would still grow, and a stored index would be a second file
to back up and to repair. So the index is a temporary file that each start builds, and the format has only gained kinds of lines.

2,000 notes of 500 bytes to a loopback webhook, with both forwarders on the same node, alternately, on a busy machine:

| | 0.5.0 | Ledger |
| --- | --- | --- |
| All accepted, three runs | 25.9, 19.1, 23.5 s | 13.1, 14.4, 10.4 s |
| All refused, three runs | 46.7, 60.2, 48.7 s | 19.0, 24.7, 29.9 s |
| Each of the last 250 refused posts | 26 to 36 ms | 11 to 13 ms |
| A start with nothing to do, after all were accepted | 1.3 to 1.4 s | 1.1 to 1.9 s |

A wipe, a restore or a form's withdrawal makes the forwarder read the whole feed before its next post: 0.35 s for these notes.
`LedgerTest` checks that the bytes written for a post stay bounded over 20,000 posts.

## Size

The aim was 900 lines, and it was missed: the classes that replace the 2,312 have 2,005. Of those, 428 are the plain reader of
`vikela inbox --cursor`, and 194 convert the cursors of three releases. The forwarder itself has 1,383. What the review's estimate
lacked is the schedule of several senders with one backoff, the ledger's file, and the verdict on a failing post.

## Tests

`ForwarderPropertyTest` runs real nodes through seeded outages, refusals, kills, restores, wipes, renamings, retractions,
corrections, disputes and deletions. Nine seeds run by default. Of 50, seed 46 found a fault (below).
Without the order of a sender's notes, 7 of the 9 fail; without the kept fields, 3; with `forwarded` for an unanswered post, 3.

`ForwarderModelTest` takes the workers' history as its oracle. Both kinds of forwarder and a cursor reader share a node, and any post can get any status.
Its receivers follow ODK Central's rules and the manual. It has no facility, revocation or retention, which single tests cover.

`CursorMigrationTest` resumes from files that the builds of 0.3.0, 0.4.0 and 0.5.0 wrote, and compares the bytes of each repeated post.

## Wrong guesses

- Retries first, then new entries: with a short backoff a failing post was always due again, and starved the others. They now alternate.
- One accepted repeat proves that the server works: an outage that ended between a failure and that repeat set a good note aside.
- A note whose position has gone may be posted from memory: seed 46 restored a store in which it was quarantined at another index.
- One notice for a rejected retraction: a person can accept it after all, and its own post is then settled. Each decision now has a
  number, which is part of its key. A restore can lower the device's number, so the ledger's highest one counts too.
- The order of the inbox for all work: a `repeat` notice then preceded the note that it names. Notes now go before notices and late files.
- Later notes should wait for an `elsewhere` entry: its note may be lost, and an urgent note would wait for good. Only a retraction waits,
  and a notice replaces it meanwhile, because a colleague's forwarder may have posted the note.
- A form whose retraction has disappeared is valid: a restore may have erased that retraction. Only a rejection ends one, so the
  ledger keeps that it saw the retraction, and such a form is set aside.
- The first fixes were complete: 7 of 60 seeds of `ForwarderModelTest` failed on them. A notice was used up before its note was accepted, so such a
  notice now has a provisional key. A skip or a refusal hid the warning of an outdated form, so the warning now replaces it, and counts as a skip.
  A failing note that a restore had erased could not be skipped, so it is dropped once it has failed seven times while others succeed.
