# The claim in transit did not skip any note

## Problem

Outside run 8031 reported 462 pairs in which a member listed a note with no entry for an earlier one, and one false `elsewhere`
entry. Both senders had been restored with their counters. The signed claim of the oldest pending note (`d0fab2c1`) was the newest
change near that code, so it was reverted, which reopened a stall.

## What the record shows

Every skipped note has an entry, at a lower index than its successor. Member `m2` lists `elsewhere` 1 to 15 and 17 to 22 for `w5`, and
`m4` lists 37 to 42 and 44 to 50 for `w1`. Those entries have epoch 0: a header states only the last of the epochs that it omits, so a member
does not know the epochs before it. `find_overtaken_notes`, the rule for first showings, found nothing.

Commit `37477109` had taught the checker that an epoch which no poll saw is a later one, if the sender was restored in between. Epoch 0
is never polled. So the checker took these entries for the restored image's, missed them for the lost branch's notes, and held one
against the image's new note 8. That explains why both senders had just been restored. The burn test matches entries by incarnation and sequence, and rightly passed.

The checker now matches such an entry to the notes that the sender had when it saved the note that follows the entry. That is narrower than
before `37477109`, when it covered any earlier note with the sequence. Both rules pass on the saved record, and two new scenarios reject doctored ones.

## Why the claim is sound

It states that the notes before one note are delivered or have certainly expired. That stays true for good, also if an image
says it, so neither its delay nor a missed fence matters. A direct session's `OLDEST_PENDING` has the same content. The signature
stands in for the session's authentication, and a withdrawn handset's claim is ignored.

## What the first form missed

Only a note with no spare token went in transit. With spare tokens, the destination took one and held the note back, and no claim followed
(`TransitClaimTest`, through a carrier). The oldest pending note now goes in any case, if its header names a live predecessor. Other notes
carry no claim, which saves their signature.

## Left as it is

- A member who has `elsewhere` entries of epoch 0 cannot tell an image's new epoch from one of the unknown ones. So a reused sequence gets no
  second entry. Telling them apart would take every omitted epoch in every header. The note itself is shown once, and marked `out_of_order`.
- Hub seed 400072 showed `corrected_by` on one member and `missing_correction` on the other. The first had deleted an ODK edit while she was no
  member, and its other holders were lost. Such a tombstone is never copied, so each answer is true of its phone. Treating it as absent would
  only move the difference to facilities in which a colleague has the edit. The burn test already allowed this for corrections that name
  their original by id, and missed ODK edits. It now allows it for both, but only if the deleter's state names that very note.

## What new burn seeds found

Seeds 510001 to 510200 of each kind, on the commit that restored the claim. A kind's scan ends at its first failure.

| Seed | Cause | Cure |
| --- | --- | --- |
| 510068, hubs | An image from before any fence refused the notes for its later incarnation. Only their senders had its announcement, and they never met it. | A body carries its destination's announcement, once in a session (`StaleDestinationTest`). |
| 510023 | A restored device requested attachments at its fence, before it had appended the notes that it held back. | Appending such a note requests them too. |
| 900000016, hubs | A phone was suspended during a dial, was charged 1,423 J of modem time, and planned its next poll 21 hours later. | Silence beyond the modem's tail is not charged. |
| 76, facility | The list of online neighbors ran to the end of its record, so a later release's field closed the link. | It has a count. |

The last two appeared in the default seeds when other changes shifted their timing.
