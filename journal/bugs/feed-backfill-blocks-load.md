# A member with unshared fragments did not load on a full store

**Found by.** The burn test, in facility seed 4932. A member was restored with its counter while its store refused every
commit but still reported free space. No fence was due, yet even a read threw `StoreFullException`.

**Cause.** A member's first load adds the fragments that she has sent to the facility's feed. That required a commit. It
was skipped only if the store reported too little space.

**Fix.** The changes and their marker are deferred writes. If a crash loses them, the next load repeats them under a new
epoch, which invalidates any checkpoint that a colleague got for the lost ones.

**Cost.** After such a crash, that colleague compares the fragment feed from its start.

**Test.** `BurnTest.memberWithUnsharedFragmentsLoadsOnAFullStore`. It was not tried on a real node, whose store may use
its reserve for a load.
