# A full disk refuses a note and keeps a video

**Found by** a review. With 900 kB free, an urgent referral expired beside an open link.

**Cause.** Files in custody gave way only after a failed commit, and the refusal came before any commit.

**Fix.** A refusal for lack of flash evicts in the same step, from a session, a member's copy or a note file alike.
The sender's next session follows within 10 s, and an import is retried at once.

**Cost.** None.

**Test.** `FlashDamageTest.refusedIncomingNoteEvictsACopyInCustody`
