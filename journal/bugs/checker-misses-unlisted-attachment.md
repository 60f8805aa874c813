# The fault checker missed a member who had an attachment without its note

**Found by** a run of seed 3302, which reported seven attachments as falsely `delivered`. A snapshot showed four of them whole on a member who never
listed their notes, and the first fragment of the other three. The manual requires only that one member has all bytes, so the rule was wrong.

**Cause.** `find_false_attachment_deliveries` counted only inbox entries.

**Fix.** When a sender lists a facility's attachment as `delivered`, the recorder requests its content from every member. It also requests each
unconfirmed one from a member who is about to lose her disk. A member counts if she returned bytes with the attachment's hash.
A review showed that a slow request could hide an early `delivered`, so one is ignored if a poll meanwhile listed the attachment as incomplete.

**Cost.** Read-only requests, which also prolong a member's isolation before a disk loss. A member who is down answers when she is back,
as she does a poll. One who drops an expired attachment without its note before the sender's poll can still cause a false alarm.

**Test.** `deliver_attachment_to_member_without_entry` in `faultcheck/tests/scenarios/outcomes.py`.
