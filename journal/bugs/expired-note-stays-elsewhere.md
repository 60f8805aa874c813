# An expired note stayed `elsewhere`

**Found by** a tester on real nodes.

**How it showed.** A referral expired unseen, and the member who listed its gap was wiped before she met a colleague. Every member
then said for good that it had arrived on a colleague's phone.

**Cause.** A later note's receipt proves that its predecessors were shown or had expired. Only the first member's gap said which.

**Fix.** The sender's next eight headers name the latest four runs of notes that expired with no receipt. A member who lacks such a
note lists its gap, and the note replaces that if a colleague has it after all. Turning `elsewhere` into a gap after a meeting with
every colleague was rejected: members that only a hub joins never meet, and an omitted epoch has no expiry bound.

**Cost.** About 12 bytes for each run, in those headers only. Earlier releases skip the field.

**Test.** `ReceiptEvidenceTest`.
