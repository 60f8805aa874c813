# A restored device whose only witness was wiped never fenced

**Found by** the outside check, seed 7108.

**How it showed.** Notes to the device waited for predecessors that it had shown before the restore, and nobody was warned of those.

**Cause.** Only a peer that had met the later state could reveal a restore with the counter.

**Fix.** A personal note's header names the last note whose receipt its sender has. A receipt follows its commit, so a device that
has not passed that position fences itself before it shows anything. The note is then reported like any other for an earlier
incarnation. Showing it first could repeat it. A revoked sender's header has no such effect.

[A facility's members](restored-member-without-witness-never-fences.md) followed later.

**Cost.** 3 bytes for each personal note after the first receipt, and about 10 after its sender's restart.

**Tests.** `ReceiptEvidenceTest` and `ForkTest`.
