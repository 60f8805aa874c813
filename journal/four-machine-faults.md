# Real nodes on four machines

## Problem

[The earlier check of real nodes](black-box-faults.md#real-nodes-for-040) ran on one machine, with no power loss
or clock step. It preceded facilities, attachments, deletion, cancellation, handover, note files and alerts.

## Design

A model that wrote none of the product turned the manual's promises into 67 rules, in temporary Python scripts.
Seventeen `vikela node` processes with 64 MB heaps ran on four 2-core virtual machines, joined by 27 relayed
links, so that workers reached a facility only through carriers. Each machine followed a seeded schedule of
16 notes a second in all for 133 s, and recovery had 95 s.

| Fault | Count |
| --- | --- |
| Power loss, which drops unsynced writes | 3 of one machine, then all four together |
| Machine paused; unable to send; with a lossy network | 1; 2; 1 |
| Clock step and back: +3 days, +30 days, -2 hours, -400 days | 4 |
| Full disk, one of them across a power loss | 4 |
| Restore or wipe, with the counter kept, lost or restored | 18 |
| Other kills; pauses; cut, stalled or one-way links | 23; 12; 80 |
| Enrolment, member added, revocation, move, member removed, replacement | 1 each |

| Decision | Reason |
| --- | --- |
| A request is recorded before it is sent, on another disk | A power loss also ends the client. |
| Times come from the monotonic clock | The wall clocks are stepped. |
| The disk scan tries every byte offset as an AES-GCM nonce, with the data key | A search for plaintext finds nothing in an encrypted store, whether or not it erases. |
| Each disk is also scanned before the deletion | That measures the scan: it found 56 of 56 texts and 28 of 35 attachments. |

## Results at `baa68f5d`

The run confirmed 2,138 notes, 828 of them for the facility. None was lost from a surviving disk, shown twice,
first shown out of order, falsely reported or over its copy limit. **It failed three other rules.** Two
rehearsals on one machine, with no machine faults, found two more defects.

| Defect | Four machines | Rehearsals, seeds 1 and 2 |
| --- | --- | --- |
| A handover was `complete`, but the taker's disk had no copy | 2 of 8 | 0, 2 |
| A deleted sent note's sealed copy stayed while its second receipt was pending | 1 | 1, 0 |
| A member showed a fenced sender's note with no `elsewhere` entry for notes of its earlier incarnation | 26 | 5, 2 |
| Fragments with only their sender's token stayed there despite a live path; [transit](transit.md) selected only texts | 0 | 1, 0 |
| An outbox listing during a deletion had the note with no text and no `deleted` mark | 0 | 2, 0 |

Five notes that only a removed member had shown were still `pending` at the end. That is as documented: their
copies wait a third of their lifetime before they are routed again.

## Mistakes in the validator

One altered record for each rule shows that all 67 can fail. These rules were corrected after false alarms:

| Alarm | Why it was false |
| --- | --- |
| A wiped member showed 9 notes of a revoked handset | Colleagues had shown them before the revocation. |
| A `pending` note was on no member | A copy remained, and no holder had a link to a member. |
| 2 of 8 deletions on a full disk left the text | Both logged the documented warning, and were erased once there was space. |
| A removed member and a revoked handset refused note files | Neither was still a destination. |
| An `elsewhere` entry seemed not to cover notes from before a restart | It has the epoch of the note that follows it. |

Flash damage, retention, eviction, energy, forwarders, ODK, the PIN and uplinks were not part of this run.

## Review of the corrected rules

A second model, which wrote neither the product nor the validator, compared the first four corrections with the manual.
**The only verdict on four machines is the failure at `baa68f5d`.** [The repeat](#the-repeat-on-one-machine) used one.

| Correction | By the manual | Change after the review |
| --- | --- | --- |
| A member shows a revoked handset's note | Right: a wiped member gets everything from her colleagues | It also accepted her own earlier showing; it now needs a colleague's. |
| A `pending` note is on no member | Right only for a third of the note's lifetime | It had no time limit, and the loss rule accepted any holder. Both conditions are now checked. |
| An erasure waits on a full disk | Right | None. It needs the warning, and the final scan still applies. |
| A withdrawn destination refuses a note file | 403 is right. The import table names only a reset for `undeliverable`, not a revocation. | A revoked handset's `undeliverable` no longer passes for a damaged file or another destination's. |

The stricter rules give the same violation counts on all three earlier records.

## An entry across a fence, reverted

`fb483a52` made a member append `elsewhere` for a fenced sender's earlier incarnation. Facility burn seed 17 with
cancellations then failed: the entry covered a note that was cancelled, or that no member had shown. A false entry
is worse than a missing one, so the commit is reverted, and [a later change](bugs/fenced-sender-no-elsewhere.md) fixed that finding.

## The repeat on one machine

The temporary scripts were not kept, so a model wrote [`faultcheck`](../faultcheck/README.md) from the design above and the manual.
It has the same size, rate and fault counts, and 38 rules, among them one for each of the five defects. A "machine" is a
group of processes. **Its power loss is only a reboot, which keeps unsynced writes.** Clock steps come from libfaketime, full
disks from tmpfs, and packet loss from the relay. The machine had 32 cores and a load average of 40 to 160.

Seeds 1 to 6 ran on builds from `fb8234da` on, and found three defects:

| Seed | Defect | State |
| --- | --- | --- |
| 2 | [A revoked handset's note stayed `pending`](bugs/withdrawn-sender-stays-pending.md) | Fixed |
| 4 | [A listing was `confirmed` for a photo that one member had](bugs/outbox-listing-mixes-two-instants.md) | Fixed |
| 4 | [A photo was `delivered` before it was whole](bugs/split-attachment-reported-delivered.md) | Fixed after the runs below |

### Results after the two fixes

The violations are those of [the reviewed rules](#review-of-the-changed-rules).

| Commit | Seed | Notes | For the facility | Erasures | Handed over | Gaps | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5c07866a` | 1 | 2,003 | 818 | 325 | 45 | 128 | 0 |
| `5c07866a` | 2 | 2,037 | 838 | 336 | 36 | 52 | 0, after a correction below |
| `5c07866a` | 4 | 2,001 | 784 | 346 | 45 | 124 | 0 |
| `5c07866a` | 7 | 2,166 | 910 | 350 | 56 | 187 | **1** |

**In seed 7, [a late receipt made a confirmed note unconfirmed](bugs/late-receipt-unconfirms-note.md).** A rule's exception hid that
until the review. `1b84386e` fixed it.

**Seed 191 at `fce23145` broke the erasure rule for 2 of 2,029 notes, which is open.** The reviewer ran it.
[A removed member carried sealed copies of notes that she had deleted](bugs/removed-member-carries-deleted-note.md).

**Seed 8 at `63c54bdc` had one violation, which is open.** A member deleted a note within a second of its attachments' arrival.
The sender kept it `pending`, with the attachments `delivered`, although every member had its tombstone. No poll saw them whole,
so this is probably the third defect again, or their only holder was the member who was wiped 20 s later. The record cannot tell.

As a control, release 0.4.0 with seed 2 broke three rules: unmarked repeats, a missing quarantine, and a revoked sender's `pending` note.
These were not traced.

At `5c07866a` the disk scan found 6,271 of the 6,480 texts and attachments that senders still listed, so it would miss about 3% of unerased ones.

### Rules changed after a run

Each alarm was first traced in its record. The model that made these changes also wrote the rules and the two fixes.

| Alarm | The reason given, before the review |
| --- | --- |
| A sender had no copy of a `saved` note | It was readdressed, and `inspect` lists its new sealed id. Any unknown id now passes for a note to a reset device. |
| An attachment was `delivered` before its text | The destination had all of it. Only delivered notes are judged. |
| A restored directory had too many tokens | Its node had not yet opened it. |
| Members' tombstones had different marks | A deleted entry takes no marks. |
| A member's attachment stayed `pending` | It had expired with no whole copy, or both disks of its second receipt were lost. [Both are documented](../docs/facilities.md). |
| An attachment stayed `saved` | The destination had deleted its note, so it waits for its expiry. |
| A restored sender stayed `pending`, with every member having the note | It had lost the second receipt, and routes its copy again after a third of the lifetime. Other senders must get one. |
| A revoked sender was `unconfirmed` before expiry | A withdrawn handset reports its pending notes. |
| `confirmed` became `unconfirmed` | An attachment's late receipt called for a second one. The rule requires that new delivery. |
| Statuses 400, 403 and 404, and responses that were cut short | Each now needs its cause in the record: a deletion, lost disk, revocation, replacement, fence or changed note. |
| A note was overtaken, or its taker had no copy | It was for a reset destination, and a deletion or restore removed it before a poll saw its outcome. |
| A note was overtaken (seed 2 at `5c07866a`) | It was cancelled and deleted between two polls. The cancellation's answer now counts. |
| A gap came before expiry (0.4.0) | An unfenced image showed it for a note that it once had, which [no device can know](../docs/promises.md#what-no-device-can-know). |

### Review of the changed rules

A second model found six of these 13 changes justified, and six wider than their reason. **One excused a product bug.**
The early gap breaks promise 3, so that alarm was true: it is a known issue. A third model narrowed the seven rules,
with no further review. The earlier rules accept the 14 doctored records of `scenarios/exceptions.py`.

| Exception | What it now needs |
| --- | --- |
| An unknown id is a readdressed note's copy | A note that can have addressed an earlier incarnation, and a separate id for each |
| An attachment is `delivered` before its text | A note that no inbox shows; otherwise the attachment is whole at the first showing |
| A confirmed attachment stays `pending` | A lost disk or a removal for each member that had it whole |
| A deleted note's attachment stays `saved` | A lifetime that has not certainly passed |
| A restored sender stays `pending` | `confirmed` before the loss, the note on every member, and less than a third of the lifetime |
| `confirmed` becomes `unconfirmed` | The exception is deleted. |
| A note vanished before its outcome was seen | A reset that the sender need not have known of, and no `delivered` |

The rehearsals' records were checked again too:

| Seed | Violations |
| --- | --- |
| 1 | One note had 7 copies after its sender's image was restored. This record lacks the images' tokens, which the rule subtracts. |
| 2 | The revoked handset's note; a restored sender's `pending` note |
| 3 | One `confirmed` note became `unconfirmed`, as in seed 7. |
| 4 | The two defects above; a restored sender's `pending` note |
| 5, 6 | None |

**Both restored senders' alarms were true:** [no second receipt came back over a live path](bugs/transit-omits-second-receipt.md).

Three more exceptions were then narrowed, each with doctored records:

| Exception | What it now needs |
| --- | --- |
| An unknown id is a readdressed note's copy | The note's sender, incarnation, destination and sequence in the header that `inspect` prints, and no fragment |
| A tombstone counts as a holder of an attachment | The attachment was not last listed as `expired`. The recorder isolates and polls a node before it deletes an incomplete note, so that node's tombstone proves nothing. |
| A member's attachment of an expired note stays `pending` | She can have copied the note after its lifetime, her listings show a later fragment, or a colleague can have had the attachment whole |

A colleague's tombstone still counts, since an attachment and a deletion can reach her between two polls.
New runs of seeds 2 and 4 pass. Seed 4 first failed the last rule, which lacked the later fragment, as did the manual.
Seed 221 showed a wrong rule: a replaced handset reports `sender_revoked` too, which now passes for it and not for its successor.
