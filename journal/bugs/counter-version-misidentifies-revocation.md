# A version in the counter did not identify a revocation

A tester restored a programme and its node without the copies of the roster, so that both lost a revocation.

- When the operator repeated it at a lower version, every enrolled worker's note stayed quarantined.
- When an unrelated edit took its version, the revoked handset's note was shown as `enrolled`.

**Cause.** The counter held only the revocation's version, which the restored programme gave to another entry.

**Fix.** `RevokedHandsets` records the index, generation and 16 bits of the key of each revoked handset in the counter.
A recovery ends once the roster withdraws them all, or reaches the counter's version. A listed handset's notes are
quarantined in any case. Keeping all notes in quarantine until then was rejected: an operator who does not know the
lost revocation could never end it. Later revocations evict first those that the roster has.

**Cost.** One more sync for each revocation, and 40 bytes of the counter, which has no space for more. They hold 9 handsets
with an index below 128, and 7 up to 16,383. For earlier ones, and those that 0.4.0 recorded, the version decides as
before. A [lost enrolment](lost-enrolment-quarantines-all-notes.md) affects only its own index.

**An unidentified handset.** At first any entry that reached the counter's version ended the quarantine, so a renaming released the stolen
handset's notes. Now only a revocation or retirement at that version or later does. Nothing on the device names the handset, so the
withdrawal of another one ends it too. Requiring exactly that version was rejected: once another entry has it, nothing could end the quarantine.

**Test.** `LostRevocationTest`.
