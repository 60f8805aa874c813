# A replaced handset's late log revived a title's old name

**Found by** a tester. Under 0.3.0 a handset published one content as `draft.pdf`, and its replacement as `dosage.pdf`. After the
upgrade a correction replaced it. When the first handset's log arrived, `draft.pdf` was live until the next restart.

**Cause.** The replacement removed the version 1 listing that covered the title's other names.

**Fix.** A title keeps its version 1 entries, and tests each arriving listing against them.

**Cost.** One listing on the heap for each name that a log of 0.3.0 states.

**Test.** `RenamedTitleTest.oldNameStaysEndedIfTheReplacedHandsetsLogArrivesLast`.
