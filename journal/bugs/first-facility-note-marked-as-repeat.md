# A facility's only note was marked as a repeat

**Found** by a tester. A note to a facility was resent to one member, and the resend arrived first. The facility's note
had `repeat_of`, and deleting it erased it on her colleagues, who had no other copy.

**Cause.** [A late original](members-disagree-on-repeat.md) replaced only an original of the same facility. A note to a
member that was resent to her facility, and a resend to a second facility of hers, had the same mark and the same risk.

**Fix.** A facility's note replaces a personal original, and [is not linked to another facility's](members-disagree-after-second-facility.md).
It gets `repeated_as`, and the earlier note
stays unmarked. The order of sending is not compared, since sequences belong to one destination and clocks can be wrong.

**Cost.** Such a note has `repeated_as` even if it is the resend. If the earlier note is personal and deleted, the
inbox is scanned for its index. Marks that are already stored stay.

**Test.** `RedirectedResendTest.facilityNoteIsNoRepeatOfItsPersonalResend` and the two tests after it.
