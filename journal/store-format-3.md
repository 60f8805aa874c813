# Store format 3 and its migration

## Problem

The redesigns of the inbox, the outbox and revocations change stored rows. Release 0.5.0 had handled each change with
an optional field and a branch in live code, and its format 1 conversions wrote through the live row classes, so a
change of those classes would have changed what an old store became. The only old directory under test was one of 0.3.0.

## Options

| Option | For | Against |
| --- | --- | --- |
| Copy the store and swap, as for format 1 | Converters are pure. The old store is intact until one rename. | It needs a second copy of every payload, and of every title where links are refused. Each host must do it. |
| Convert in place, with a cursor | The least space | Every converter must be idempotent, and reads a mixture of both formats after a crash. |
| **Stage the writes in the store, then apply them** | Converters are pure, and read their own writes. It needs space only for changed rows, and runs inside `Device`, on every host. | A row of an old table is written twice. |

Only the third was built; the others are argued. Writes to the tables that format 3 adds skip the staging, since a
restart can simply delete them. Staged keys are encrypted, because some tables' keys are users' text.

Two rows state the format: the commit header and a marker. With one, the loss of the header to damage would have
converted a store twice. The database's own version is raised only after the conversion, so 0.5.0 still opens a store
whose conversion failed.

The last commit was first an erasure. That also deleted the `.damaged` files which the format 1 migration had just kept,
and is not needed: the erasure of a later deletion covers old and staged values alike
(`EarlierReleaseTest.deletionAfterTheUpgradeLeavesNoCopyOfTheNote`).

## Numbers

A facility member of the real 0.5.0 with 30,000 notes of 1 kB, in a database of 69 MB; single runs on a shared 32-core machine.

| Start | Time |
| --- | --- |
| First, with a heap of 64 MB | 17 s |
| First, with a heap of 32 MB | 19 s |
| First, on a tmpfs with no free byte, from `repair.reserve` | 57 s |
| Second | 2 s |
| First, of their sender | 4 s |

The database grows to 91 MB, which includes the free pages of the staged rows. No phone was measured.

## Captured directories

Each release's own build wrote its archive, with its API's answers. Comparing every field found three differences that
are not the migration's: 0.3.0 lists titles in another order; 0.4.0 did not record that a note had never left; and 0.4.0
labelled an answer "Negative" by a later version of its form, where the right label, "Positive", was already deleted.

## Peers that run 0.4.0

Their adverts, handshake and channel versions equal those of 0.5.0. Its hello has one more field, a digest of
revocations, which is absent while a programme has none. So nothing tells them apart before notes are offered. The
upgrade to 0.5.0 is therefore required first, and `vikela fleet` names the handsets that lack it. The command computes
that itself, since headquarters still runs 0.5.0 when the answer is needed.

## A linked store

The first fix swapped the link's target. That repeated [an attempt that had lost data](bugs/upgrade-leaves-linked-store-plaintext.md):
the target may hold other files. Such a store is now refused until its files are moved.

## Limits that were challenged

| Limit | Challenge | Why it fails |
| --- | --- | --- |
| A restored image shows a note again | Fence at every boot | Each reboot would make the notes on their way undeliverable. |
| It shows a gap for a forgotten note | Let the successor state that the note was receipted, and fence | The successor then becomes undeliverable too. The gap is true of this inbox. |
| A cancelled note is sent after a restore without the counter | Hold all pending notes until a person confirms them | That delays every real referral, with nobody there on a relay. |
| A forgotten revocation | Quarantine everything while the roster is in doubt | Every move to a new machine would hide all referrals. `unverified` states the doubt. |
| Both sectors of a commit fail | Write a third copy | It costs each commit, and leaves the same limit for three. |
| One extra copy | Keep no spare token after any fence | No restored sender could hand a note over. |
| A removed member's sealed copy | Drop it at her deletion | She can be its only carrier (`noteReachesFacilityIfRemovedMemberIsItsOnlyCarrier`). |
| A fragment outlives its note | Drop it at expiry | A note that came by another route would lose its photo with a member's disk. |
| An expired alert on a card | Compare wall clocks | A phone whose date is ahead would hide live alerts. |
