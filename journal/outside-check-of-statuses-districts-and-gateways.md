# The outside check, with statuses, districts and gateways

**Problem.** A new storage engine, compression, statuses, districts and narrowband links had each passed tests of their own.
No run of real nodes combined them with each other, or with restores, revocations and laptops.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to judge an hour's duty cycle in ten minutes | Each station's share of the time since the run began, as well as the sliding hour | The hour alone cannot fail at 5%. |
| How to prove that the channel works | One worker has only her modem, until a new urgent note crosses after the last fault | My first rule required any note to cross during the load. In seed 8042 she had a modem for a minute, between an upgrade, a wipe and a reboot, and nothing promises that. |
| How to know a title's scope | From its publisher's own roster during the upload | The laptop's, which she may not have heard of. |
| How to trace a statement | By its author, state and date, and a unique marker in its instructions. The disk scan finds 88% of live ones. | Its id alone says nothing about who set it. |

## Runs

The load average was 50 to 200 on 32 cores, so the faults took up to six minutes.

| Seed | Commit | Result |
| --- | --- | --- |
| 8040 | `5dc257e9` | The earlier workload on the new store. A revoked handset listed an attachment as `saved` under an undeliverable note; fixed in `72b7f89f`. |
| 8041 | `938d4ec5` | A team's edit was lost beside a move, and by hand its revocation too; fixed in `6f56578f`. The export lacked received statuses, instructions vanished from a status that was sent again after a deletion, and an outcome of a note that its sender had deleted was `delivered`; all fixed in `419ce18b`. |
| 8042 | `72b7f89f`, upgrading | The export's and the instructions' faults again, and a false loss warning on 0.5.0. A 0.5.0 forwarder posted from an upgraded node, and its successor repeated that key with another `late`: stop forwarders before an upgrade. |
| 8043 | `7ab403cc` | Not finished. Injected faults kept a laptop's device down for longer than the recorder retries a push. |
| 8044 | `ce65306c` | The faults of statuses again. A locked handset's export lacked the instructions of its sent notes. |
| 8045 | `ed725e60`, upgrading | That export again. A carrier who joined the facility kept her sealed copy of a note that she deleted. |
| 8046 | `7f0c37d0` | That export again; fixed in `2b56553c`. Two false duplicates: an image imported a note file again, a moment before it fenced. |
| 8047 | `9bb88bd1`, upgrading | Open: nine notes and three statuses for the two workers behind a restored carrier waited over three minutes with all links up, and only four of the notes had arrived at the end. Members named different authors of one `handled` for as long. An image that had lost a note gave its attachment's receipt, which the record cannot check (2). |
| 8048 | `def4e520` | A fence listed a sender's quarantined notes 5 and 6 before 3 and 4 (4); `FencingTest` reproduces that with several epochs, whose numbers are random, and it is fixed. Open: three attachments of the restored worker with a byte budget still waited (11). An image quarantined the notes that it had held back since its restore, as the manual says and the rule does not allow (17). |

The mixed fleet's district check failed after its cut check, as it published a national title's content again. It now has its own.

Outside the recorder, 90 single faults of a sector or a bit, in stores upgraded from 0.3.0 and 0.4.0, left each listing unchanged or named
the loss. Eight copies by `vikela backup` under load had every confirmed note. Through 18 kills, 46 referrals that were sent onward
arrived once, with their photos, retractions and statuses.

## Changed rules

| Rule | Change | Reason |
| --- | --- | --- |
| Quarantines | A stated status counts as a read mark. | The API says so (8041). |
| Cuts | A kept title is required only in its district. | Catalogs have scopes. |
| Elsewhere entries | One of unknown epoch stands for the notes before its successor. A gap does not. | In seed 8031 the 462 skipped notes had such entries, and each had been shown by a member. |
| Change feed | It compares statements, but not their authors' names. | The schema now states that limit (8042). |
| Statuses | Instructions may be reported as erased, after both a deletion and the sender's loss of a disk. | The deleted text cannot be sent again (8041). |
| Refusals | A correction may name an outcome that a restore erased. A replaced handset refuses its successor's note file. | Both are right (8045). |
| Duplicates, gaps | An entry that appears just after the first poll of a fence precedes that fence if it names the earlier incarnation. | A poll reads the inbox before the incarnation (8046). |
| Locked handsets | The tombstone that the checker infers has no instructions. | It copied them from the last listing (8047). |
| Erasure | The scan covers instructions. | They are patient data. |
