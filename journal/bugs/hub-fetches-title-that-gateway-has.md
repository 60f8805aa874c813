# A hub downloaded a title for a visitor although her gateway had it

**Found by** a tester, who counted 20 MB on the publisher's uplink.

**Cause.** [Visitors' demands](visitor-request-stops-at-hub.md) were relayed even for a title that the site had.

**Fix.** A summary for an uplink relays no demand for a title that is whole here.

**Cost.** If only another member of the village has the title, it [crosses the uplink](visitor-waits-for-absent-resident.md) for a visitor.

**Test.** `UplinkGatewayTest.hubFetchesNoTitleForAVisitorIfTheGatewayHasIt`.
