# When a gap is released

The destination knows nothing about a missing note, so a later note has to say when it expires.

| Carried in each note | Size | Fault |
| --- | --- | --- |
| The longest remaining life of any unconfirmed predecessor | 3 bytes | A receipt takes two days, so this is usually the life of a note that was delivered. A lost one-hour note after a delivered seven-day note blocks the stream for seven days. |
| Each unconfirmed predecessor's life | Unbounded | |
| **The suffix maxima of those lives** | 4 bytes a step | None up to 8 steps; beyond that it is late |

Only the last was built. Missing notes always run from the cursor to the held note, so the maximum over
that suffix is enough. It has one step for each distinct time to live, which is one or two in practice.

## A wrong assumption

I assumed that a held note becomes releasable no later than its successors. But each note's age is a
separate lower bound. After a reboot the destination's bound for a held note lags, while a fresh
successor proves that every predecessor has expired. The inbox then released a gap over the held note
and showed it afterwards, out of order. No unit test and none of the first 100 burn seeds hit it; seed
856 did. A releasable note now first appends the held notes before it (f4e11fd).
