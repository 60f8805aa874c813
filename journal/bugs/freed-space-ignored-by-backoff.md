# Freed space did not end a shortened draft's backoff

A tester found it, as a regression from [the backoff](unsaved-draft-drops-contacts.md). A draft that now fitted got 507 for 30 s.

**Cause.** The free space was compared with its maximum over all attempts, including those of a larger draft.

**Fix.** That maximum restarts when the draft shrinks.

**Cost.** None.

**Test.** `WriteBackoffTest.freedSpaceEndsTheBackoffOfADraftThatHasShrunk`.
