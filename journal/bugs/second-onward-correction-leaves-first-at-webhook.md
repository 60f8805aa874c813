# A second onward correction left the first one current

**Found by** a tester, on separate processes. A webhook had the second and the third version.

**Cause.** The pass of the first version sent the third, and named only its own note.

**Fix.** A copy names all earlier versions ([the design](../onward-referrals.md#versions-across-members)).

**Test.** `OnwardModelTest`.
