# Listing the network interfaces killed the process

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

On some phones, each LAN advert would end the process, and enrolment would fail.

**Cause.** `NetworkInterface.getNetworkInterfaces` can return null, and before API 31 throws `NullPointerException` if a
virtual interface has no parent. `LanSockets` caught only `SocketException`.

**Fix.** Both now mean that no interface is listed. So that such a phone still advertises and enrols, `NetworkRouter`
also computes broadcast addresses from `LinkProperties`.

**Cost.** A few more calls to the system for each broadcast. A hotspot has no `LinkProperties`, so on its own hotspot
such a phone listens but does not broadcast.

**Test.** `LanSocketsTest` and `NetworkRouterTest.wifiSubnetHasABroadcastAddressWithoutAListedInterface`.
