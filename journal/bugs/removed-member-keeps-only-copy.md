# Removed members kept a note that the facility lacked

**Found by** a tester on real nodes, and by the outside check.

**How it showed.** Two members who had not heard of their removal confirmed a new referral. They met the remaining member, who
never got it.

**Cause.** Only present members read each other's feeds.

**Fix.** A member also reads a former member's feeds of notes and attachments, and the former member gets nothing. The member takes
only what the sender has signed. Marks, deletions and decisions would let a dismissed nurse hide a referral from the colleagues, so
a recovered note starts unread, and a forwarder may post it again. A retracted note is left out, unless it is
[a correction](recovery-skips-corrections.md). The copy gives no second receipt. [A retired or replaced handset](withdrawn-member-keeps-only-copy.md) followed later.

**Cost.** Two requests in each session with a former member, and one checkpoint for each. No format changes.

**Tests.** `SurvivingHolderTest`, and the facility burn test, which found that the first version ignored cancelled positions.
