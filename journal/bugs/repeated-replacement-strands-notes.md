# After a repeated replacement, notes did not reach the new handset

**Found by** a tester. A restored programme had replaced one handset again.

**Cause.** Both handsets have one generation, so the second waits for a note that the first one got.

**Open** once [the roster has forked](restored-roster-reattributes-referrals.md).

**Failed attempt.** A handset fenced itself on learning of another branch's replacement with its own generation. It learns that only at
a contact, when the note is already addressed to the shared incarnation. The note ended `undeliverable`, directly and through a carrier.
A unique generation would avoid this, but a restored programme does not know which ones it has lost.

**Fix on the same machine.** The programme [refuses to change an outdated roster](restored-roster-reattributes-referrals.md).
The tester's case stops at that refusal.

**Test.** `LongerBranchTest.repeatedReplacementGetsItsNotes`, expected to fail.
