# Renewing a replacement's code dropped its facility

**Found by** a tester. After a second `invite --replace`, the same code enrolled the nurse outside her facility.

**Cause.** Omitted details came only from the invitations of ids that were not in the roster.

**Fix.** With `--replace`, they also come from an open replacement, or an expired one of a revoked handset. The expired replacement
of a working handset gives none: `sync` does not update it, so it could restore a withdrawn right or membership.

**Cost.** Omitting `--facility` no longer removes it from an invited replacement. A blank cell does. `--publisher` must still be given each time.

**Test.** `SyncCommandTest.renewalOfAReplacementKeepsOmittedDetails`.
