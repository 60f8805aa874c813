# Unused turns of routine notes became one long batch

**Found by** a tester of [the order of a short contact](../scarce-contacts.md), on real nodes, before its release.

**How it showed.** An urgent note of 500 bytes waited behind 96 routine ones, or 113 kB, where the bound is 41 kB.

**Cause.** Routine notes earn a fifth of the urgent bytes. That credit had no limit, and one batch spent all of it.

**Fix.** The credit is at most one batch, or 8 KiB.

**Test.** `ScarceContactTest.unusedTurnsDoNotAddUpToALongBatch`.
