# A valid resend was marked as a repeat of a retracted note

**Found.** A tester retracted a note to a nurse and resent it to her facility. Her inbox showed the only valid
copy with `repeat_of`.

**Cause.** `Outbox.chooseRequestDigest` kept the digest of a retracted note.

**Fix.** Such a resend gets its own digest. A resend of a valid note to another address keeps it: a member who
has both did receive that referral before.

**Cost.** None.

**Test.** `ResendTest.resendOfRetractedNoteIsNoRepeat`.
