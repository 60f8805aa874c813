# A holder's restarts deleted a title from just before a revocation

**Found by** a tester's script, in one of five runs. It restarts two holders of a title that is seconds older than its
publisher's revocation.

**Cause.** An age clock omits a second at each restart of its process, to stay a lower bound. A page's age still counted
as exact, so after a few restarts it was "provably" younger than the revocation.

**Fix.** Each received part has the boot id and hardware clock of its arrival, which restore the omitted time.

**Cost.** 20 bytes for each part stored.

**Test.** `RevocationDateTest.restartsOfACarrierDeleteNoEarlierTitle`.
