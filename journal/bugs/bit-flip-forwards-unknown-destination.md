# One flipped bit made a forwarder post a referral for `unknown-11`

A tester damaged a member's stored roster entry of a facility with ten members.

**Cause.** An entry over 512 bytes was stored once.

**Fix.** Roster entries are mirrored at any size.

**Cost.** A second copy of each large entry.

**Test.** `RowMirrorsTest.stateRowSurvivesABitFlip`.
