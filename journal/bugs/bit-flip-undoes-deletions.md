# One flipped bit removed deleted entries, and colleagues kept those notes

A tester flipped a bit in a page of inbox tombstones. Forty deleted entries vanished, and the other member never erased
their texts.

**Cause.** The packed page exceeded 512 bytes, and was stored once.

**Fix.** The store [mirrors such rows](bit-flip-forgets-idempotency-keys.md).

**Cost.** That of the mirror.

**Test.** `RowMirrorsTest.stateRowSurvivesABitFlip`.
