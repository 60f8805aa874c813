# A corrected date put entries on the wrong side of a revocation

**Found by** a tester. A member's date was two hours behind, and was corrected before a revocation arrived: a thief's note and
retraction stayed valid, on her colleague too. With a date that was ahead, a genuine retraction was quarantined.

**Cause.** An entry's age was the greater of the age clock's and the date's advance, so a forward step made it older than the
cutoff. And a stored arrival date outweighed an age that proved the entry earlier.

**Fix.** The date's advance is ignored if it exceeds the age clock's by over a minute plus drift. An entry whose minimum age exceeds that
of a [measured cutoff](reboot-keeps-stolen-retraction.md), by ten seconds plus drift, is not quarantined whatever the dates, and colleagues
copy it as valid.

**Cost.** A paused virtual machine, or a date that stood still in a reboot and is then corrected, has the readings of a forward step. The
revoked handset's unread notes and retractions from before it can then need acceptance. On a laptop without a boot id, or after a reboot that
[lost the date](lost-date-undoes-retraction.md), a forward step still counts as downtime.

**Test.** `CorrectedDateTest`.
