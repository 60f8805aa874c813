# A visitor's request does not cross a hub (open)

**Found by** a test of a tester's lead. A worker of another village requested titles at a gateway, and got none in a day.
The publisher was behind a hub.

**Cause.** The gateway would fetch the title for her, but its summaries relay only its own village's demands
(`DemandTable.listRelayed`). The hub never hears of the request, so it has no copy to offer.

**Fix.** None was attempted. An uplink's summary could state every demand that has a source. A hub would then repeat demands to
all sites, which needs tests for loops and for paid bytes. A direct uplink to the publisher's site avoids the bug.

**Test.** `UplinkGatewayTest.visitorsRequestCrossesAHub`, expected to fail.
