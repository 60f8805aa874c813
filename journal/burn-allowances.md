# What the burn test's checkers allow

**Found by.** A review of the checkers. Most excused a violation if a device had lost any disk since some time.

**Fix.** `DiskHistory` keeps each device's commits as a tree, in which a restore starts a branch. A fault now excuses
only the commits that it erased. The workloads, faults and seeds are unchanged.

| What passed | What is required now |
| --- | --- |
| A saved note, reported state or own publication vanished after any later disk fault | Its commit is not on the present disk |
| A member's inbox lost a note | The same |
| `confirmed`, if two members had ever had the note | Two disks had it, or its tombstone, at the same time |
| The same for an attachment, and `delivered` for one that no member had | Two disks had it at the same time; members have had each fragment |
| A `delivered` attachment was missing after any later disk fault of its destination | Each fragment was stored, and that commit is not on the present disk |
| A live attachment had any outcome | It arrives, if both ends still have its note |
| `single_member`, if the sender had known one member at any time since saving | One member in a roster of the step that reports it |
| `elsewhere` for an expired note, after a gap for any note of that incarnation | A gap for that note |
| A copied tombstone counted for every note with its sequence | It counts for its id |
| Every member lacked a confirmed note, if each holder had had some disk fault | Each holder's entry was erased, or she left |
| No entry for a predecessor of a note marked `out_of_order` | A fault erased that predecessor from its sender |
| A held-back note never appeared, if no sender awaited its second receipt | Every member shows it |
| Any copy of a shown note, and any at a revoked device, stayed 3 more days | Every device is checked, and each copy has only its own grace period. `vikela check` gives none to a sender that kept its copy past the second receipt. |
| The last copy was evicted after any two disk faults | Two different custodians lost their custody by a fault |
| Anything about a title whose publisher had ever been replaced | Only the replaced handset's titles are exempt |
| `undeliverable` after any reset since the first sealing, or any roster change ever | The cause that it names, after the incarnation that the present form addresses |
| A readdressed note was overtaken after any disk fault of its sender | The overtaking note was sealed on a branch without the readdressing |
| All tokens of a restored image, until the run's end | Only those beyond the lost disk's, less those that the fence drops |
| A repeat, early gap or reordering at any time after a restore with the counter | The entry was committed before the next fence |
| A swapped disk was not read while it was full | It is read unless a fence is due. Until that fence it commits and sends nothing, and it fences unaided once it has space. |
| Progress only after a reboot, with larger caches | A second run of each seed has neither: each carrier alone must deliver, and only custody and assignments may keep a request out |
| No delivery along a live path to a destination that had ever lost a disk | Delivery, if the note addresses its present incarnation |
| The roster was pushed before the fleet check | Only if the devices' headquarters knows that it is withdrawn |
| Only a sender was cloned, with no monitor | A destination too, with copy limits, showings, gaps and outcomes checked at each commit |

**Test.** `PromiseMonitorTest`, `FacilityCheckerTest` and `CloneCheckerTest` inject a real fault, and then a doctored
result that it does not explain.

**Finds.** [A start on a full disk](bugs/full-disk-blocks-fence.md), [a repeat after a clone](bugs/copy-of-destination-repeats-note.md),
and [a missing entry](bugs/reused-cancelled-sequence-has-no-entry.md).
The first carrier check was itself wrong in seed 1593: it allowed no second session after a reload had ended the first.

## What remains, and why

| Allowance | Why |
| --- | --- |
| Repeats, gaps and revived tokens between a restore with the counter and its fence | The device's state equals that after a restart. Tokens that it gave away meanwhile outlast its fence, as their takers cannot tell them from others. |
| Two running copies each show a note, or one has a gap for a note that the other showed | The same: an original cannot know that it was copied. A fenced clone keeps one token of each pending note, since a clone of a destroyed handset has the only copy. |
| A cancelled note is shown, is not required to arrive, or gets `elsewhere` after its expiry | Only if a fault erased the cancellation, and the counter was lost too or the call never returned. The sender cannot know of it, while its destination may have skipped the position. |
| A gap for a cancelled note | Only if a fault erased the cancellation, whose only statement that disk may have held. |
| No entry for a note that its sender has lost | No later header can name it. |
| `undeliverable` with `destination_reset` for a note that was never shown | The sender cannot tell it from one that the lost disk showed. |
| A tombstone counts as a copy | That is the meaning of a [second receipt](../docs/facilities.md#two-receipts). |
| A live note has its second receipt, but stays `pending` (`FacilityCheckerTest`; seeds 1763 and 1919 found it, but no longer reach it) | Only if every member has its tombstone, and no present member's disk ever had one of its attachments, so that [none may sign for it](bugs/deleted-facility-note-confirms-attachment.md). |
| A copy outlives its expiry (facility seeds 2334, 2394 and 2581) | Only if a member has shown its note, or its holder is its revoked sender, and never at a sender that says `confirmed`. By its holder's age clock, it must be gone 12 hours after its own [grace period](facility-wipes.md#the-grace-period). |
| A carrier's note is refused by a restored image (seed 2212) | Only if the image predates the fence that the note addresses. It cannot know whether that incarnation has shown the note. |
| Two custodian losses of any age | A device's age clock stops in these runs' pauses, so its 7 days of evidence have no bound in true time. |
| A device with a due fence is not read while its disk is full | The injected fault refuses every commit, and an answer from the unfenced store could be wrong. |
| A revoked headquarters is the only device that knows of its revocation (seed 706) | It learnt that from a device which then lost its disk. A withdrawn handset opens no session, and a stolen one could not be relied on to, so the operator must push the roster again. |
| A note whose only token is its sender's needs a meeting or a live path | Any further copy could exceed the limit. `RelayLivenessTest` checks the path. |
| Bodies in transit count toward no copy limit | The limit is on stored copies. Each commit is checked for a body without a token. |
