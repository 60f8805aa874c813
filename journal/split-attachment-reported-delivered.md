# A facility's attachment is `delivered` although it was never whole

**Found by** [the outside check](four-machine-faults.md#the-repeat-on-one-machine), seed 4. **It is not fixed.**

**Symptom.** A member received 131,072 of a photo's 150,000 bytes, and lost her disk. When the rest reached her colleagues, the
sender listed the photo as `delivered`. The facility had all of it only 10 s later, from the copies that wait for a second receipt.
The note's `replication` was `pending` meanwhile, so a photo that never became whole would end `unconfirmed`.
A tester then showed it with no fault: a contact ended halfway, and a carrier took the rest to another member. If a member
deletes the note before the two meet, the photo stays `delivered` although nobody could open it.

**Cause.** An attachment is `delivered` once each fragment has a receipt, and a receipt names neither a member nor a disk.

**Options, neither built.** The receipts are the same whether or not the first member kept her disk, so the sender alone cannot tell.
It could wait for the attachment's second receipt, but then a photo that one member has whole would look undelivered.
A fix needs a third kind of receipt, which one member signs for a whole attachment, and release 0.4.0 would send none.

**Test.** `SplitAttachmentTest`, which is expected to fail.
