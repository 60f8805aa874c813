# A replaced handset still got in on another branch of the roster

**Found by** a test. Devices with the other copy's entries gave the lost handset their notes, and took its own.

**Cause.** Branches [exchanged only revocations](forked-roster-misses-revocation.md).

**Fix.** They exchange replacements too. One withdraws the earlier handsets with its index and device id, since it lacks
their keys. The other branch refuses such a handset, tells it, reports notes to it as undeliverable, and marks its carried
notes as `replaced`.

**Still open.** That branch does not admit the new handset, and lists the address as revoked until it signs its own
replacement.

**Failed attempt.** `findMember`, `findHandset` and `getKeys` returned the other branch's replacement, and `replacementSpreads` passed.
But both branches' replacements have one incarnation. Once the admitted handset had got a note, an urgent note
[did not reach](repeated-replacement-strands-notes.md) this branch's own replacement. That is worse than a refusal that the sender sees.
`repeatedReplacementOnTheOtherBranchGetsItsNotes` failed with the attempt.

**Cost.** The hello's digest also appears in a programme that has only replaced handsets.

**Test.** `ForkedRosterTest.otherBranchRefusesAReplacedHandsetAndTellsIt` and the four after it. `replacementSpreads` is
expected to fail.
