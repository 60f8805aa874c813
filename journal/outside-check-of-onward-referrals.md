# The outside check, with onward referrals

**Problem.** Sending onward was not in the fault workload, although a device then writes notes and statuses with no request.
The evidence of two stalls had been lost, and one rule contradicted the manual.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where onward notes go | To devices of the ordinary workload, so all earlier rules apply to them. The clinic sends to the facility, and that to a single device, which gives two hops. | A hospital of its own needs no change to any rule, but tests no combination. |
| What "at most once" counts | One note for each idempotency key, and one for a correction | One for each referral: two members who have not met may both send it. |
| When an image may quarantine a note | It fenced with no disk loss, and just before had no entry for the note, nor for an uncancelled predecessor that the sender still had | The earlier rule required a note older than the backup, but no fence and no predecessor. My first replacement counted cancelled predecessors, which never get an entry, so it was vacuous. |

## Runs

On 32 shared cores, with a load average of 60 to 260, and of about 25 in seeds 8056 to 8058. The violations are those of the present 89 rules.
No seed was recorded twice on this code, and no run before seed 7319 lost or repeated a note outside [the stated risk](bugs/checker-ignores-loss-of-all-holders.md) of the last column.

| Seed | Commit | Notes | Onward | Faults | Violations | Lost with all holders |
| --- | --- | --- | --- | --- | --- | --- |
| 8047, upgrading | `d9e18b39` | 2,900 | 0 | 298 | 1 | 17 |
| 8048 | `d9e18b39` | 2,775 | 0 | 276 | 1 | 0 |
| 8050 | `d9e18b39` | 2,891 | 91 | 279 | 305 | 0 |
| 8051, upgrading | `a040fe52` | | | | Not finished | |
| 8052, upgrading | `96b73e19` | 3,041 | 26 | 292 | 8 | 0 |
| 8053 | `6957fe07` | 3,113 | 145 | 275 | 32 | 1 |
| 8054, upgrading | `f1c1f651` | 2,795 | 54 | 294 | 4 | 2 |
| 8055 | `ed4a8d39` | 3,100 | 102 | 279 | 11 | 0 |
| 8056 | `02f385b3` | 3,181 | 135 | 278 | 3 | 0 |
| 8057, upgrading | `02f385b3` | 3,019 | 49 | 296 | 2 | 4 |
| 8058 | `8d440106` | 3,237 | 140 | 280 | 0 | 117 |
| [7319](#seed-7319) | `6976ba9f` | 2,976 | 123 | 281 | 50 | 0 |
| [7401](#seed-7401) | `f9ea5545` | 3,035 | 134 | 276 | 170 | 0 |

Seeds 8047 and 8048 repeated none of [their earlier findings](outside-check-of-statuses-districts-and-gateways.md#runs), which depend on timing, so the new rule
for quarantines has not seen those 17 cases. In 8051 a paused hub exited on SIGHUP at the moment when the shell that had started the run ended.

| Seed | Violations | Cause | State |
| --- | --- | --- | --- |
| 8050, 8052, 8053 | 14, 6, 32 | An export lacked `onward` and `origin`. | Fixed in `f1c1f651` |
| 8050 | 291 polls | One burst took a billed phone 9% over its budget, and 20% by its own count. | Fixed for outgoing batches |
| 8054 | 3 | A retry of sending onward got 409 once its routine referral was deleted. | Fixed in `11cbb7fb` |
| 8057 | 2 | A photo was added to an onward note that the hospital had deleted. Its disk kept the photo, which no entry lists, and the sender showed it as `delivered`. | [Fixed](bugs/deleted-note-keeps-late-photo.md) |
| 8055 | 11 | A sender that was restored as an image never got its lost statuses again. Their authors never meet it, and may not have heard of its fence. | Open |
| 8052 | 2 | A restored destination lists a retracted note's photos as `pending`, and their sender as `undeliverable`. | Open |
| 8047 | 1 | A note stayed `pending` and got a loss warning after the facility had deleted it. The only member with one of its photos was replaced, perhaps before she finished a session. | Open |
| 8054 | 1 | An upload got 503 from a reload just after a restore, for which the record shows no cause. | Open |
| 8056 | 2 | A `confirmed` onward note became `pending` again when a photo was added to it. That is true, but the rule does not allow it. | Rule unchanged |
| 8056 | 1 | The checker gave a continued entry, which the API lists as a gap, its last `retracted_by`. | False; rule unchanged |
| 8048 | 1 | An outcome can arrive between a poll and its note's deletion. | Cannot be judged |

The mixed fleet passed its 21 checks against 0.5.0 at `f1c1f651` and at `02f385b3`.

## Seed 7319

This run followed the change to [versions across members](onward-referrals.md#versions-across-members). At a load average of about 100, polls were up to 80 s apart.
It broke 7 rules. No rule was changed and the run was not repeated, so the 29 cases of intended behaviour can recur.

| Violations | Cause | State |
| --- | --- | --- |
| 5 unrequested onward notes, 9 false warnings | Two members knew two requested onward notes, but not yet that a colleague had read their referrals. The worker's revocation quarantined their copies, so they warned `disputed`. Each member with a valid copy answered a warning with a new round, which was disputed in turn: 13 warnings and 8 more copies, until the quarantines ended. | Product bug, [fixed](bugs/colleague-disputes-requested-onward-note.md) in `d5eee27e`. Without that condition, `OnwardUpdateTest.revocationDoesNotRepeatARequestedOnwardNote` gets three copies. |
| 6 with `corrects` only at the hospital | Three of those 8 copies | The same bug |
| 17 with `corrects` only at the hospital | Seven corrections replace a colleague's onward note (6) or their sender's retracted one (1). The hospital derives `corrects` from the versions; an outbox names only its own unrecalled note. | Intended; the rule requires equal values. |
| 2 lost notes | A member's delivered reply was erased with its deleted referral. | Intended since `75a653c0` |
| 3 false loss warnings | The destination was restored and fenced. The rule reads only the next poll's incarnation, which a second restore had reset. | The warnings are justified. |
| 6 pending attachments | Two members got a fragment between polls that span its note's expiry, and kept waiting. The rule sees a late fragment only if an attachment's state changes. | The record's stated limit |
| 1 pending attachment | A restored hospital lost a delivered retraction, and lists the retracted note with its photo `pending`, as in 8052. The retraction has `loss_suspected`. | Open |
| 1 changed outcome | A late photo made a `confirmed` onward note `pending`, as in 8056. | Intended |

No confirmed note was lost. Of 278 other delivered notes that were lost, 228 had a warning; 21 of the rest were retracted, and 29 had withdrawn senders.
Of 242 warnings, 14 concerned notes that survived.

The fix covers only a referral with a requested onward note. A correction that followed by itself is still disputed by a member who does not know that it was read,
so the same exchange may occur for it until she learns that. No run has shown this.

## Seed 7401

Its build lacked two commits that precede `f9ea5545`: `164a6044`, on webhooks that answer with a page, and `3a08301c`, on exports.
It broke 9 rules. None of the causes is a commit since `b73d93cb`. No rule was changed and the run was not repeated, so the 153 cases of intended behaviour can recur.

| Violations | Cause | State |
| --- | --- | --- |
| 3 unstated statuses | A clinic's automatic copy of an urgent correction went to its sender's own facility, and counted as a reply. The correction became read and `handled`, although nobody had opened it. | Product bug, [fixed](bugs/automatic-onward-note-marks-correction-read.md) |
| 14 unstated statuses | One automatic onward note's `sent_onward` names a colleague of its sender in `set_by`. Any member states it once the referral is read, under her own name. Its state and destination are right. | Open, since `1c18526f` |
| 68 wrong notes | 16 corrections were requested as routine and saved as urgent. 14 correct an urgent note, and 2 a note that had an urgent correction. | [Intended](../docs/recall.md#correcting) since `c1903d11` |
| 42 with `corrects` only at the destination | Each of 11 onward notes names another version of its referral, as in 7319. | Intended |
| 20 wrong disputes, 10 wrong retraction marks | Retracting an undelivered correction also retracted its earlier versions, 9 in all. The rules require a call for each. | [Intended](../docs/recall.md#retracting) since `c1903d11` |
| 2 unrequested onward notes | A colleague got a form's photos after it was sent onward, and sent them in a repeat of the form. | [Intended](onward-referrals.md) |
| 3 wrong corrections | A wiped phone repeated a note and corrected the repeat. Three members mark the original too. | Intended; the rule does not follow repeats. |
| 2 wrong corrections | Two members each sent a correction onward. The hospital marks the second as a repeat, and `corrected_by` names the first. | Intended; the rule requires the later one. |
| 3 lost notes | Two delivered onward notes and a comment left their senders' outboxes when their referrals were deleted. The hospital kept them. | [Intended](../docs/inbox.md#deletion), as in 7319 |
| 2 lost statuses | Two retries went to an entry that an acceptance had continued, and got 200 with [its gap](../docs/api.md). The continuing entry had the status. | Intended; the rule reads only the answer. |
| 1 false loss warning | The destination had fenced, and a second restore reset its incarnation before the next poll, as in 7319. | The warning is justified. |

No confirmed note was lost. Of 145 other delivered notes that were lost, 117 had a warning, and the rules required none for the rest. Of 142 warnings, 25 concerned notes that survived.

## Changed rules

Seven rules are new. These earlier ones changed, after a run had shown each case or in advance of it.

| Rule | Change | Reason |
| --- | --- | --- |
| Content, retractions, statuses | A device's own onward notes, retractions and relayed statements need a cause in the referral. | No call requests them. |
| Repeats | It skips onward notes. | A new rule counts those. |
| Attachments, posts | They are matched by name, and an onward note can gain them in any order. An empty body has no digest. | 8050, 8052, 8055 and 8057. The checker failed on the first and the last. |
| Status deliveries | Any member can take an outcome of an onward note. | She passes it on (8050). |
| Corrections of statuses | A passed-on retraction that is later disputed undoes `sent_onward`. A relayed outcome cannot be corrected, and blocks no other. | 8050 and 8053 |
| Duplicates | An entry can be accepted between two pages of one poll. | That gave 37 false violations in 8053. |
| Erasure | It is judged for each node, covers relayed instructions, and allows a photo that came in a reply of its own. | An onward note has its referral's content (8054). |
