# Members that only a hub joins never confirm a note (open)

**Found by** a tester. Members at two sites both showed a note, and it stayed `pending`. In process it ends `unconfirmed`,
so its sender would be warned of a loss although nothing is lost.

**Cause.** A second receipt needs a member's knowledge that a colleague has the note. Members compare inboxes only in a
direct session, and a hub relays none.

**Fix.** None was attempted: it needs a signed statement of possession that carriers relay, which is a protocol change.
An uplink between the members avoids the bug.

**Test.** `FacilityUplinkTest.membersThatOnlyAHubJoinsConfirmANote`, expected to fail.
