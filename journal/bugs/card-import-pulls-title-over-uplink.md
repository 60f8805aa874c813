# A card import at a gateway made its hub download the title

**Found by** a tester, who counted the bytes on the uplinks during an import.

**Cause.** An import opens a request, and the gateway stated it to its peers like any other.

**Fix.** While the file supplies a title, its request is stated to no peer, and no uplink fetches it. That ends with the
title's last chunk, or a minute after the latest one.

**Cost.** After an interrupted import, a hub hears of the request [after that minute](truncated-card-stalls-request.md).

**Test.** `UplinkGatewayTest.hubFetchesNoTitleThatTheGatewayIsImporting` and
`damagedOrInterruptedImportCompletesOverTheUplink`.
