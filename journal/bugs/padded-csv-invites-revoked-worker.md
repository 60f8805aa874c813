# A CSV export with 007 invited the revoked worker 7

**Found by** a tester. Both had the same name.

**Cause.** The check detected lost zeros only, and a CSV cell has no raw value.

**Fix.** With equal names, the check also detects added zeros, or a format that was added to a bare number.

**Cost.** A namesake with the same number must first be given to `invite` as an argument.

**Test.** `FormattedIdTest.paddedCsvIdDoesNotInviteARevokedWorker`.
