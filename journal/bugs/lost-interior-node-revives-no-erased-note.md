# A lost interior node revives no erased note

**Suspected** from the repair's design: it searches the free sectors for the leaves of a node whose two copies are lost.

**Not so.** The deletion of a note requires an erasure, which zeroes every free sector before the call returns. Only rows that were deleted
since the last erasure can return, and the device then reports an unknown loss and fences itself. A note is among them only if
the sectors fail while its erasure is pending: on a full disk, during a sweep of retention, or between a crash and the next start.

**Test.** `LostInteriorNodeTest` destroys each interior node in turn. With erasures no row returns; without them some do.
