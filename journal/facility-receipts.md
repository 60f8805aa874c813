# What a facility's first receipt deletes

## Problem

With shifts, a note is on one member's disk until the handover. On `ward` (seed 1, `--facilities shifts`,
no files, 14 days, 3 of them warm-up), that window for urgent notes had a median of 75 minutes and a
99th percentile of 7.7 hours. A receipt that deletes every copy, as a device's does, leaves nothing to
recover from.

## Options

The same scenario with `--wipe-members-day 5`. "Lost" counts the notes that only the wiped member ever
showed, out of about 8,055. Each row is one run, and differences of half a point may be noise.

| After the first receipt | Urgent lost | Routine lost | Urgent 24 h share |
| --- | --- | --- | --- |
| No wipe, for comparison | 0 | 0 | 0.569 |
| Only the sender keeps its copy | 30 | 18 | 0.569 |
| **Carriers keep theirs too, for members only** | 5 | 0 | 0.564 |
| The same, without carried predecessor receipts | 5 | 1 | 0.567 |

A kept copy gives no tokens to other carriers [at first](facility-wipes.md), so it costs an id and a receipt in each offer: the median
session's control bytes rose from 9,791 to 9,983. A member answers such an offer from its inbox, never from
its receipt log, which may hold a colleague's receipt.

Carried predecessor receipts were expected to matter, and here they did not. The likely reason is that a
carrier with the receipt now usually has the body too. They stay for the case in which two members had the
predecessor, its copies are gone, and a new member gets the next note. The header names the predecessor's id,
because a receipt exported from another HPKE context cannot be checked otherwise. An id has only 32 bits of
the receipt's hash; a carrier that searches for a match gains an early release, as it can by overstating an age.

## The warning is often only a late receipt

Without any wipe, 299 of 2,489 urgent notes expired with a first receipt and no second, although two members
had every one. The second receipt waits for the handover and then for another carrier. 279 of those warnings
cleared before the run ended. None of 5,574 routine notes was warned about, as they live for seven days.
So the warning does not make a note `overdue`.

A worker learns to ignore a warning that is wrong so often. The options were compared on a smaller `ward` (seed 1,
`--devices 375 --market-size 0 --titles 0 --days 13 --warmup-days 2 --facilities shifts --wipe-members-day 4`), one
run each. The sample is about 900 consecutive first receipts of urgent notes, early enough for every second
receipt to arrive. The counts are computed from the receipts' ages.

| Option | False warnings | Median age at the second receipt | Median session's control bytes |
| --- | --- | --- | --- |
| Warn at expiry (72 h) | 184 | 54.0 h | 13,119 |
| The same, and flood second receipts everywhere | 176 | 52.3 h | 16,639 |
| Warn at 96 h | 26 | | |
| Warn at 120 h | 0 | | |
| **Warn at 144 h** | 0 | | |

The guess that second receipts were badly routed was wrong. Flooding gains almost nothing: the first receipt already
takes 44.7 h at the median, and the second waits for the next traveller. The timeout has a day of margin
for larger programmes, which were not measured.

A timeout alone would report a real loss three days later. So `replication` still becomes `unconfirmed` at expiry,
as plain text, and evidence of a loss makes it a warning at once. A wiped member sends its reset notice to each
village whose notes reach it. Every late note from before that wipe then warns, lost or not. A phone that is never
switched on again sends no notice, so its losses wait for the timeout.

## Attachments

A fragment's first receipt used to delete the carriers' copies, and the text's second receipt the sender's. A photo
could thus be lost while its note was `confirmed`. The same scenario, with 20 kB added to every urgent note:

| Fragments are kept until | Photos that only the wiped disk had whole | Urgent 24 h share | Transfer power | Control bytes |
| --- | --- | --- | --- | --- |
| Their first receipt | 33 of 1,924 | 0.544 | 0.248 mW | 14,079 |
| **Their attachment's second receipt** | 0 of 1,938 | 0.544 | 0.267 mW | 15,487 |

Only the second run [routes overdue copies again](facility-wipes.md), so the two gains are not separated.
Two designs were rejected without a run. A second receipt for each fragment costs up to 128 signatures a photo.
Delaying the note's own until its photos are complete leaves a text unconfirmed when a photo never arrives.

A file from a later ODK request is not listed in its note. Senders therefore sign each attachment's descriptor,
and a member verifies that before it copies a fragment.

## The last member

When a facility shrank to one member, a first receipt deleted every copy and gave no warning, even if it came
from the member who was removed. A removal rotates the key, so a copy sealed for an earlier key now stays.

## What the burn test found

`FacilityRun` adds membership changes, key rotation, late enrolments, attachments, marks and deletions to the usual faults.

| Found in | Fault | Fix |
| --- | --- | --- |
| 120 seeds | A member asked for a tombstone, got the body from a carrier first, and dropped the tombstone. | An item that is already present still merges its marks. |
| 120 seeds | A carrier that joined the facility also held the same note back. | A device has one copy of a note. |
| 2,000 seeds | A note followed an expired one, which followed one that a removed member had shown. Neither its header nor its predecessor's receipt was a proof, so it waited for days beside its sender. | The sender states its last receipted note to a member that holds one back. |

After these fixes, seeds 1 to 2,400 had no violation. Seed 2,308 first exposed an error in the test: it took a
note that a member held back for one in its outbox, although a disk fault had erased that entry. The rule now exempts held-back
notes, not every note without an outbox entry.

Adding attachments and the deletion of sent notes found one more fault, in seed 6. A sender that had deleted its
note, and later joined the facility, refused that note's attachments.

Seed 273 with cancellations found another. A facility's only member confirmed an attachment before its note, so the
sender discarded the fragments. Members then joined and the first lost her disk: the note awaited a second receipt for
an attachment that no member had. The sender now keeps a fragment as long as it keeps the note.

## The resulting rules

Send to the facility's id as to a device's. The first member that shows the note makes it `delivered`.
Its `replication` then says how safe it is:

| `replication` | Meaning |
| --- | --- |
| `pending` | One member has it. The sender and the carriers keep their copies, and offer them to any member that they meet or have a live path to. They route it again after a third of its lifetime, or on news that the facility has lost a disk. |
| `confirmed` | A member has signed that two members have it, or its tombstone, and likewise for each delivered attachment. The copies are deleted. |
| `unconfirmed` | It expired before that second receipt came back. Usually that is only late, and it still confirms the note. The copies travel on for a **grace period** of one more lifetime, three days at most. A pending note also becomes `unconfirmed` at once, with no copies left, if its sender is revoked or replaced, or the facility is closed. |
| `single_member` | The facility had one member, so no second receipt is expected. If the sender knew that it had lost a disk since the note was written, its present member has signed that she has the note and its attachments. The copies are deleted; after such a loss, fragments stay until they expire. |

Members that only a hub or a relay joins confirm a note by a challenge and a signed response. For half the note's
lifetime they wait for every member, since the hub's copy is her only source.

Only a note that a member has shown travels in its grace period, and another member marks it `late`. Its sender
also keeps an `expired_unconfirmed` note for that time, in case the first receipt is still on its way. It stops
offering an expired note that it has deleted or retracted. A carrier also keeps a fragment that a member has stored, as
it cannot know whether the note has followed.

An attachment is `delivered` only once one member has had all of it. Its fragments can reach different members, so one
of over 8 KiB needs her signed **completion receipt**.

Each attachment has a second receipt of its own, and the sender and the carriers keep its fragments until then.
Once a note is `confirmed`, only that receipt can still make one of its attachments `delivered`.
If a member deletes a note, the attachments that no member had received end `expired_unconfirmed`, and its `replication`
is `pending` until then.

### Warnings

Each receipt names the member's phone that holds the note. That phone is **lost** once the sender hears that it was wiped,
restored, replaced, retired, revoked or removed, even if it was added again. News of a wipe or restore spreads to every village. A note that is not
`confirmed` is `loss_suspected`, and the app and `vikela outbox` warn, if:

- every phone that is known to have its text is lost, or one that has an attachment which no second member has confirmed;
- or it is `unconfirmed`, and the facility is closed, or has several members and has had the note's lifetime once more
  (three days at most). A phone that never returns announces nothing.

No date decides this, nor when the news arrives. The warning ends when another phone confirms the note, which a `pending`
one does by itself. A `single_member` note must be sent again.

- **Older notes.** A lost phone raises no warning of a note if it also confirmed one that the sender saved ten days later.
  So a loss warns each worker of her last ten days of notes to that phone, however old they are. A stolen phone that
  goes on confirming notes for longer than that hides its earlier ones.
- **Erased notes.** A warned note that retention has erased is listed without its text, until its sender deletes it.
- **Release 0.5.0** names no phone, and drops the name from a receipt that it carries. Such a receipt counts for any member.
  If the facility has several, a loss of any of them warns once the note is `unconfirmed`.

### Trust

Notes and attachments are encrypted for the facility's key and signed by their senders, so a member cannot forge one.
A carrier cannot forge a receipt, but can change the phone that it names, and so raise or delay a warning.
Any member can mark or delete a note for all. Deleting a `damaged` entry, by hand or by retention, applies only to her own phone, which then gets no repair.
That deletion gets 409 if the note was already repaired, or if her forwarder awaits a repair.
She signs no receipt that would count a damaged or locally deleted note, or its attachments, as a copy.
A removed member keeps what she has, and can read new notes until their senders learn of the removal. Once she
has learned of it, she drops the notes that she held back, and her deletions apply only to her own phone, also if she is added again.

## What members share

A note that arrives after its `gap` is appended in the same way. If a note was a `gap` at the colleague, that gap
replaces its `elsewhere` entry when they meet. More than eight notes in a row share one `elsewhere` entry, which stays listed.

These entries cover a sender's last 32 incarnations. They cannot cover the notes of a replaced handset, or those that a
wipe or restore erased from the sender. Such notes follow from colleagues, marked `out_of_order`. An entry has `epoch` 0 if the sender has restarted
twice since its notes. If a restored sender then repeats one of its numbers, that note gets no second `elsewhere` entry.

Members share what has happened to a note: that it was read, answered, forwarded, retracted, accepted, rejected or deleted. Each works out
its status from that and the roster, so members who have met show the same, whatever their dates and whoever heard of a
revocation first. A note leaves quarantine on hearing that a colleague had read or forwarded it.

A member on release 0.5.0 still copies notes, marks and retractions in both directions, but shows no dispute: she applies or
quarantines a revoked handset's retraction by its date. After her upgrade she compares all entries with each colleague once, and then agrees.

A note that must wait is **held back**. Every member announces an urgent one, in the app's banner and `GET /v1/inbox/waiting`, until she
has it, its holder has lost it, or both it and the notes before it have expired. A held-back retraction or correction marks its note
at once. Members on release 0.5.0 announce only what they hold themselves.

Members also share attachments, form labels, marks and deletions. A session copies only what changed since the last one,
urgent notes first, and resumes after a cut. A new or wiped member gets everything; if that is a lot, the
recent notes come first. The attachments of a note that she gets, or gets a fragment of, after its lifetime are `pending`
for a day. A `missing` attachment still comes from a colleague who has it, at any age.

A member replies from her own address. The worker's inbox entry then has `reply_to`, the facility, so that
the answer reaches whoever is on duty.

The other members get a signed copy of the reply, with its attachments and its delivery state. It appears in the
note's conversation, and not in their inbox, search, archive or records system.
A copy is erased with the note that it answers, or when its sender erases the reply. A member who deletes a reply
to herself, or to another of her facilities, erases her own copy too. The answer to an onward referral joins the
conversation on every member, if it is addressed to the facility. A copy with no outcome after its lifetime is `expired_unconfirmed`.
A revoked member's replies are shown with a warning, from their `sender_status`.
