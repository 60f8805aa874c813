# A hub fills with custody and relays no more titles

**Found by** a tester. 7 of 30 assigned titles crossed a hub whose cache holds 5.

**Cause.** The hub knew one custodian of each title, so it took custody, and it could release only to earlier
devices.

**Fix.** Beyond its quota of pinned copies, a node takes no custody of a title that came over an uplink for another
device. Nobody then relies on it, so the receiver takes custody. The hub still keeps the copy until it knows two
custodians. Releasing to later devices was rejected, as crossed releases could drop the last copy.

**Cost.** Such a title has two copies but one custodian until it is delivered. A hub that release 0.4.0 has filled
needs its titles removed once.

**Test.** `UplinkTransferTest.hubRelaysMoreTitlesThanItsCacheAndOneSummaryHold`
