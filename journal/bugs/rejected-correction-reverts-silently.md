# A colleague's rejection of a note that was read shows no banner (open)

Found by a tester. A nurse reads a correction before she knows of its sender's revocation, so it stays valid on her phone. A colleague
rejects it. After they meet, the earlier version is valid again, with no banner and nothing unread.

**Cause.** `OverturnedDecisions.observeMerge` requires an earlier explicit decision, and a note that is valid by being read has none.

**Proposed fix.** Compare the verdict before and after the merge. There is no test yet.
