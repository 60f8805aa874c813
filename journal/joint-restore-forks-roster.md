# A fork after restoring programme and node named no usable remedy

**Found by** a tester, who restored both from one backup. The next `push` asked for a `roster.bin` that no longer existed.

**Cause.** `counter.roster` gives the node its later entries back. The refusal is right: the node cannot know that no
other device has them, and one may be a revocation.

**Fix.** The manual has two remedies: repeat the lost changes first, or restore the node without `counter.roster`.
The error names the first, and that section.

**Test.** Both were run on the tester's case with real processes, and the `push` was then accepted.
