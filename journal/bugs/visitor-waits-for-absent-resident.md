# A visitor's request stopped at the gateway if an absent resident had the title

**Found by** a tester, as a regression of [the filter on relayed demands](hub-fetches-title-that-gateway-has.md).

**Cause.** The gateway relayed no demand for a title that its village was known to have. A visitor may never meet its holder.

**Fix.** A visitor's demand is left out only if the title is whole on the gateway.

**Cost.** A title can cross the uplink for a visitor although a resident has it.

**Test.** `UplinkGatewayTest.visitorsRequestCrossesAHubIfOnlyAnAbsentResidentHasTheTitle`.
