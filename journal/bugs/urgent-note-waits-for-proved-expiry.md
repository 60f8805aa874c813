# A note waited for a predecessor that its sender had reported expired

**Found by.** A tester.

**Symptom.** A phone was off for 8 days, and saved an urgent note before a peer proved that outage. The destination held
the note back for the 7 days that its header gave the expired predecessor.

**Cause.** The header was sealed before the proof. The sender named its oldest pending note only to a facility's member,
or when it had no spare token, and carriers had nothing to pass on.

**Fix.** The sender names it to any destination that holds a note back. For carriers, `ExpiryNotices` compares each
expiry with the next pending note's header. If that overstates it, the sender seals a list of its finished positions.
The list travels as a placeholder for sequence 0, which no note has, so 0.4.0 carriers pass it on and 0.4.0 destinations
skip nothing. Placeholders now also go to a peer that already holds the successor. Sealing the successor again was
rejected: it changes its id, and misses the copies that have left. A notice states only expiries that have happened, so
until the sender reports one, the header's bound applies.

**Cost.** One notice of about 150 bytes for each such expiry, sent once in each session that offers a successor.

**Test.** `FinishedPredecessorTest`, direct and by carrier.
