# Two publishers replace each other's version

**Found by** a tester. Each resolved the same conflict out of range. After they met, every copy of both versions
was deleted.

**Cause.** The replacements form a cycle. A title with no live successor was treated as withdrawn.

**Fix.** `VersionChains` reports a cycle as unresolved, so copies stay `outdated` and requests stay open. The
publisher with the lowest roster index in the cycle then lists her copy again, which equals an order in which she
acted last. Reviving every version of a cycle on each device was rejected: it can revive one that nobody holds.

**Cost.** Both versions stay `outdated` until that publisher has a session.

**Test.** `VersionChainTest.mutualReplacementKeepsBothCopiesUntilOneVersionIsLiveAgain`
