# Members that only a hub joins never confirmed a note

**Found by** a tester. Members at two sites both showed a note, and it stayed `pending`. It ended `unconfirmed`,
so its sender was warned of a loss although nothing was lost.

**Cause.** A second receipt needs a member's knowledge that a colleague has the note. Members compare inboxes only in a
direct session, and a hub relays none.

**Fix.** A member with an uplink, or a live path to a colleague, and no colleague as a neighbor, sends each colleague a
challenge for the note or attachment. One who has it signs a response, and the challenger issues the usual second receipt.
A relayed statement of possession would not do: its signer may be wiped before the colleague gets the note. The
challenger has the item before the challenge and after the response, in one incarnation, so two disks had it at once.

The second receipt deletes the hub's copy, which is the only source for a third member behind that hub. So the challenger waits for all
colleagues during the first half of the note's lifetime.

**Cost.** Rumor topic 6 and table 44. About 40 bytes for a challenge and 105 for its response, repeated every six hours while the
item is offered. Both members and the carriers between them need this release. A member who is wiped after the confirmation, or
is away for over half the lifetime, gets the note only from a colleague directly; before, the hub offered it until it expired.

**Test.** `FacilityUplinkTest`.
