# Clock drift hid the loss of a facility's only member

**Found** by a test. The only member was wiped directly after a delivery, and the sender heard of it 13 days later. The note
stayed `single_member` with no warning.

**Cause.** The fence's age is measured by other devices' clocks. The member's ran faster, so the sender dated the wipe five
minutes before the note.

**Fix.** The warning allows for a drift of 1/500 of the fence's age. Rerouting and the other uses of the fence's time do not.

**Cost.** A note that was saved within that margin after a wipe, and whose receipt preceded the news, gets a false warning.

**Test.** `SoleMemberTest.wipeDirectlyAfterDeliveryWarnsDaysLater`.
