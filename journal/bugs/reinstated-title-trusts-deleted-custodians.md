# A reinstated title has one custodian

**Found by** a tester. Its first new holder took no custody.

**Cause.** Evidence of custodians outlived the withdrawal that had deleted their copies.

**Fix.** When a title that has ever been retracted changes, its evidence is deleted. The original script now needs
`reinstate` in its set-up.

**Cost.** Its holders take custody until new evidence arrives.

**Test.** `CustodyTest.reinstatedTitleDoesNotRelyOnTheCustodiansOfItsDeletedCopies`
