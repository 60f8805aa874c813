# A replaced handset still got in on another branch of the roster

**Found by** a test. Devices with the other copy's entries gave the lost handset their notes, and took its own.

**Cause.** Branches [exchanged only revocations](forked-roster-misses-revocation.md).

**Fix.** They exchange replacements too. One withdraws the earlier handsets with its index and device id, since it lacks
their keys. The other branch refuses such a handset, tells it, reports notes to it as undeliverable, and marks its carried
notes as `replaced`.

**Still open.** That branch does not admit the new handset, and lists the address as revoked until it signs its own
replacement. Admitting it was rejected: both replacements would have one incarnation and one sequence of note numbers,
so a note of the second could be dropped as a duplicate of the first's.

**Cost.** The hello's digest also appears in a programme that has only replaced handsets.

**Test.** `ForkedRosterTest.otherBranchRefusesAReplacedHandsetAndTellsIt` and the four after it. `replacementSpreads` is
expected to fail.
