# A damaged title is not repaired over an uplink

**Found by** a tester. A publisher's copy stayed partial although the other site had the title.

**Cause.** An uplink filtered downloads by energy class, and a repair has a lower class than a request.

**Fix.** It filters by whether the device needs the title itself. Summaries on an uplink also state repairs as
demands, so they cross a hub.

**Cost.** Repairs use paid bytes.

**Test.** `UplinkTransferTest.wipedPublisherGetsItsTitleBackFromAnotherSite`
