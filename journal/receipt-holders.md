# Receipts name their holder

[Coverage](receipt-coverage.md) has since replaced the ten-day window, and confirmed notes warn too.

**Problem.** A first receipt said only that some member had a note. The sender guessed which losses concerned it from
time: the age of a fence, the date of a revocation, or when it learned a new key. Late news of a removal warned of nothing,
and the wipe of a device that joined later warned of notes that it never had. One fix of the second hid a real loss
([the attempt](bugs/new-members-old-wipe-warns-falsely.md)).

**Design.** A receipt names the member's index and incarnation. The sender keeps the set of holders of each note's text and
fragments, and for each holder the last note that it receipted. `LossWarnings` computes the warning from these, the roster and
the known incarnations, and stores nothing. A receipt of a later incarnation is itself news of a loss.

| Where the holder travels | Cost | Verdict |
| --- | --- | --- |
| In the receipt's 16 bytes | None | A receipt is the preimage of the note's hash, so it cannot change. |
| A signed statement in its own topic | About 90 bytes and one more rumor for each note | Not built. It could arrive days after its receipt, and 0.5.0 relays no new topic. |
| **A trailer of the three records that carry receipts** | 3 to 9 bytes for each facility receipt, and 2 for each record | 0.5.0 skips it. It is unsigned, so it decides no deletion. |

**Results.** `LossWarningPropertyTest` loses the only member's disk in four ways, under wrong dates, reboots, pauses and late
news. With the old rule 46 of 60 seeds fail: the first wrong answer is a missed warning in 21, a false one in 14, and one of a
note that its holder outlived in 11. With the new rule none does. The facility burn test checks that each warning has a lost
holder, and that a note on no member has one; it fails if either no holder or every holder counts as lost.

Real nodes of 0.5.0 and of this version, as sender, carrier and member in four mixed arrangements, each delivered a note with a
photo, counted no protocol error, and warned after the member's wipe.

One run each of `ward` seed 100, with `--facilities shifts --wipe-members-day 9`. Without facilities no byte is added.

| | Before | With holders |
| --- | --- | --- |
| 24 h ratio | 0.935 | 0.933 |
| A session's control bytes, p50 and p99 | 7,615 and 97,791 | 7,583 and 100,863 |
| Urgent notes lost with their only member | 0 of 3,563 | 0 of 3,563 |

The change also offers every copy again after any change of its facility. One run cannot tell 0.002 from chance.

**What changed for users.**

- A `pending` note warns as soon as its holders are lost. It used to wait for its expiry, so for three days a referral on a
  stolen phone read "Delivered". The warning ends when another disk confirms the note.
- Without a date of the loss, a disk that is lost a year later warns of the last ten days of each sender's notes to it.
- If two members are wiped, the warning waits for news of the holder. It used to follow news of either.

**A readmitted member.** What a removed member deletes is lost to the facility, but her readmission ended the warning. Counting every
removal since a note was saved gave false warnings in 7 of 60 histories, since a receipt did not say whether it preceded the removal. It now
names the key generation at which its holder joined, for one more byte. Each removal rotates the key, so the order of roster entries is not
needed. The property test has this as a fifth kind of loss, and passes 400 seeds. The warning also stays if she deleted nothing,
unless the note is receipted again.

**What stays on a clock.** A phone that never returns announces nothing, so an `unconfirmed` note still warns after a second
lifetime, now by the lower bound of its age, which no date changes. A receipt that passed a 0.5.0 device has no holder. It is
presumed to be from the only member's known disk; with several members, the age of a fence decides as before.

**Wrong guesses.** The test's first oracle followed only a note's first disk, and reported 2 of 1,000 seeds in which a later
disk had got the note and outlived the window. The burn checker first rejected a warning about a restored image that ran under
an old incarnation, and required one for a note that a readmitted member had deleted. Rerouting read the header of a copy that
a session still held after its deletion, which a burn seed found.

**Size.** The code did not shrink. `KeyRotations` (70 lines) is gone, `ResetNotices` went from 297 to 232 lines and
`FacilityOutbox` from 495 to 420, but 110 of those moved to `FacilityProofs`. The rule, its rows and the trailer take 307 lines,
and the migration 118.
