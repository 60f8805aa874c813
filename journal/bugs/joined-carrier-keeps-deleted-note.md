# A carrier who joined a facility kept the sealed copy of a note that she deleted

**Found by** the outside check, seed 8045.

**Cause.** Her copies stay for a second member, and a deletion erased only the inbox's data. With the facility's key she could open them.

**Fix.** The commit that stores `DELETED` also erases the relayed copies of that note and of its fragments. Her colleagues get the
tombstone, as after any member's deletion. A deletion on her phone alone, and retention, state no such fact, so the copies then stay for them.

**Test.** `JoinedCarrierTest`.
