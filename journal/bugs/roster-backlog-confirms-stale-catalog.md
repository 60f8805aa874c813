# A restored catalog is confirmed after an ignored page

**Found by** a tester. A withdrawn chart was `complete` and confirmed after a contact with an informed peer.

**Cause.** The page overtook its publisher's roster entry and was ignored, but the round still counted.

**Fix.** Such a round confirms nothing, and a publisher's roster entry starts another.

**Cost.** Files stay `unconfirmed` until the roster has arrived.

**Test.** `ConfirmationTest.pageThatOvertakesItsPublishersRosterEntryPreventsConfirmation`
