# Receipts list what their disk has

**Problem.** A warning for every note whose [holders](receipt-holders.md) are lost is mostly false. Nurses change, and their
successors copy the inbox. A restored clinic keeps all but its last notes. The earlier rule avoided that by never warning of a
confirmed, personal or old note, and so missed real losses.

**Design.** Each receipt carries a `Coverage`: which of the sender's earlier notes its disk has, with their attachments. The sender
keeps the union for each disk and stream. A note warns if its named holders are lost and no surviving disk covers it.

| Option | Verdict |
| --- | --- |
| The first sequence from which the disk has every note | One expired note would leave all earlier ones uncovered for good. |
| **Up to 16 missing runs below an anchor note** | One byte without gaps. With more runs, [receipts state them in pages](bugs/old-notes-warn-after-many-expiries.md). |
| A member names the disks whose feeds she has read | The list grows with turnover, and a restored disk repeats its change numbers. |
| The sender asks the members about each warned note | A new topic that earlier releases do not relay, and a round trip of days. |

A restored sender repeats sequences, so the anchor is a note in her own outbox: the receipted one, or one named by id for a stream
from before a fence. The disk lists a position as missing unless it has that epoch's note. `CoverageIndex` derives this from the
inbox's records when a receipt needs it, so stores of earlier releases need no migration.

A second receipt that passed an earlier release names fewer than two disks. Its note warns once two members may have been lost
since it was saved.

**Results.** Three facility burn runs of 100 seeds each ended with 129 lost notes, all warned, and with 616 warnings among 10,623 notes
whose text every member had. So up to 83% of the warnings were false, under far more restores than a district has. That count
includes overdue `unconfirmed` notes and notes that did lose an attachment; it was not split by cause. `SurvivingHolderTest`, whose
sender is never restored, has no false warning but for `unconfirmed` notes after her next receipt in 100 seeds. No outside run has measured this yet.

**What stays.** A false warning lasts until the sender's next receipt from a surviving disk, and for good if her own restore has lost the
anchor of its stream. A loss that nobody announces is not
reported. Nothing is sent again automatically: the lost disk may have shown the note, and its tombstone is lost too.
