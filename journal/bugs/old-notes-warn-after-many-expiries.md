# Surviving notes warned for good after 16 expiries

**Found by** a tester on real nodes.

**How it showed.** After 17 separate expired notes and a change of nurses, 101 of 117 notes warned, although the successor had all.

**Cause.** Each receipt stated only the 16 newest runs of its disk, so a new disk never covered the earlier notes. The disk cannot
omit expired positions, as it cannot tell them from notes that a lost disk had.

**Fix.** A receipt states the 4 newest held runs and one page of 12 older ones. Its note's sequence selects the page, and the sender
keeps the union.

**Cost.** No format changes and no more runs in a receipt. The warnings end after one consecutive receipt for each page.

**Open.** The sender keeps 256 runs for each disk, so notes before those still warn after a change of all members.

**Tests.** `SurvivingHolderTest.consecutiveReceiptsCoverTheNotesBetweenExpiredOnes`, and
`receiptsCoverTheNotesBeforeHundredsOfExpiredOnes`, which is expected to fail.
