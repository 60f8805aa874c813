# A valid referral was a repeat of a note retracted after its resend

**Found** by a tester. A note to a nurse was resent to her facility and then retracted. The valid one had `repeat_of`.

**Cause.** The sender checks for a retraction only when it saves the resend, and a retraction covers one destination.
The inbox ignored the original's retraction.

**Fix.** The inbox omits `repeat_of`, or the index in `repeated_as`, if that note had another destination and is retracted.
A note that arrives after such a retraction becomes the original. With one destination the mark stays, as both notes are retracted.

**Cost.** The row of a retraction, about 20 bytes, outlives the retracted note. Two resends that both arrived before the
retraction are both unmarked. A webhook's earlier `repeat` post is not withdrawn.

**Test.** `RedirectedResendTest.personalResendLosesItsMarkWhenTheFacilityNoteIsRetracted` and its two neighbours.
