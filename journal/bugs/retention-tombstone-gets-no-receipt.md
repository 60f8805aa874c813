# A note that retention erased before its replication got no second receipt

A tester's lead, which a test reproduced. A member read a note, retention erased it, and a colleague copied the tombstone.
A sender who heard only from carriers never got `confirmed`, so it would warn of a loss.

**Cause.** Every tombstone of retention counted as older than its note's grace period, although a retention period can be shorter.

**Fix.** The member who had the note estimates its age from its delay and her date, and signs if the grace period has not ended.
One who copies the tombstone still signs nothing, or a new member would sign for a whole inbox.

**Cost.** One second receipt for such a note.

**Test.** `RetentionReceiptTest`.
