# `inspect` listed a note whose body was damaged

A tester flipped a bit in a stopped carrier's sealed note. It was listed with its tokens, and could not be delivered.

**Cause.** `MessageInspector` read the rows of copies and held-back notes, which outlive their bodies until the next
start.

**Fix.** After damage, it lists only those whose body exists.

**Cost.** None.

**Test.** `NoteDamageTest.inspectorOmitsACarriedNoteWithALostBody` and `inspectorOmitsAHeldBackNoteWithALostBody`.
