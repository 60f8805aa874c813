# Opening a damaged entry marked the intact referral read on every member

A tester found it. A member opened the gap of an unread urgent referral. After its repair it was `read` on both members,
although nobody had seen its text. A test showed that such a mark also exempted the note from a revocation's quarantine.

**Cause.** Only `forwarded` was withheld from a damaged note. `read` and `answered` joined its shared marks.

**Fix.** Set on a damaged entry, those two go in a local field of its row, which counts and retention use and a repair
clears. A gap that a repair has replaced takes neither.

**Cost.** Tag 33 of an entry. A revocation reads the read rows of its handset too. Two cases cannot be told from a mark of
the text: one that 0.4.0 stored, whose row is the same whether it preceded the damage or not, and a request that arrives just after a repair in place.

**Test.** `DamagedEntryMarksTest`.
