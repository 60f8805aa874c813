# Some of 40 requests behind a hub waited for an idle session

**Found by** a tester. In half of the runs, up to 12 titles were missing after a minute.

**Cause.** A summary relays 18 demands. After a download, a gateway opened another session only for its own remaining
demands, and the titles that it had just got could take the 18 places again.

**Fix.** It also opens one for the missing titles that others await, and relays no demand for a title that it has.

**Cost.** One more session after an uplink session that brought news, while such a demand is open.

**Test.** `UplinkGatewayTest.moreRequestsThanASummaryRelaysCompleteBeforeAnIdleSession`.
