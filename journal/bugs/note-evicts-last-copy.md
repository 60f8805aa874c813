# An urgent note evicts a last copy before a replicated one

**Found by** a review. On a full disk the largest title went, although a smaller one's publisher was in range.

**Cause.** The choice was by size. It also runs after a reload, which has forgotten the custodians.

**Fix.** The device keeps across reloads the order of the titles that had other custodians: those with two first,
then by the newest evidence. It evicts these until the note fits, and only then the largest of the rest.

The tester's script still exits with 1 in about half of its runs. In each of those the linked clinic has a complete copy
of the evicted title, so it was not the last; the script asks only the other two devices.

**Cost.** Several small titles may go in place of one large one. A restart still forgets the evidence.

**Test.** `FlashDamageTest.urgentNoteEvictsTheTitleWhoseOtherCustodianWasMetLast`
