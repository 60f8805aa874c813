# One flipped bit removed a set-aside note with no gap

A tester flipped a bit in the row of an entry that was set aside with a long reason. The inbox then omitted the entry.

**Cause.** With the reason, the row exceeded 512 bytes, and was stored once.

**Fix.** The store [mirrors such rows](bit-flip-forgets-idempotency-keys.md).

**Cost.** That of the mirror.

**Test.** `RowMirrorsTest.stateRowSurvivesABitFlip`.
