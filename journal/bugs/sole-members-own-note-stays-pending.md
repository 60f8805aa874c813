# A member's own note stayed `pending` after her only colleague was removed

**Found by** a tester, from reading the code.

**Cause.** A sole receipt answers an offer, and nobody offers a member her own copy.

**Fix.** When her facility changes, and at each start, she issues the sole receipts that are due for the copies that she holds.

**Cost.** None.

**Test.** `BacklogLimitTest`.
