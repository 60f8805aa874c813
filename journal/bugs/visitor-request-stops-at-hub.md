# A visitor's request did not cross a hub

**Found by** a test of a tester's lead. A worker of another village requested titles at a gateway, and got none in a day.
The publisher was behind a hub.

**Cause.** The gateway would fetch the title for her, but its summaries relayed only its own village's demands. The hub never
heard of the request, so it had no copy to offer.

**Fix.** A summary for an uplink also relays the demands that visitors have stated in person. A relayed demand is at least an hour
old, so no other site takes it for a visitor's, and it cannot loop.

**Cost.** They compete with the residents' for a summary's 18 relayed demands.

**Test.** `UplinkGatewayTest.visitorsRequestCrossesAHub` and `visitorsRequestBringsTheTitleToNoOtherSite`.
