# One flipped bit turned delivered attachments into expired ones

A tester flipped a bit in the state of a note's six attachments. They became `saved`, then `expired_unconfirmed`.

**Cause.** The attachment set exceeded 512 bytes, and was stored once.

**Fix.** The store [mirrors such rows](bit-flip-forgets-idempotency-keys.md).

**Cost.** That of the mirror.

**Test.** `RowMirrorsTest.stateRowSurvivesABitFlip`.
