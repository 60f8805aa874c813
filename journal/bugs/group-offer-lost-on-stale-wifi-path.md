# A group offer was lost on the path of the previous join

`RadioMeasurementTest` failed once in 18 tests on a loaded machine: its second join got no offer within 30 s.

**Cause.** A link sent group requests and offers on its newest path. A client that leaves a group may lose the network
before its socket's FIN is sent, and the owner then keeps that path until its timeout. If the client asked to join again
in that time, the owner sent the offer on the dead path. Control segments are not sent again. The failed run kept no
trace of paths, so this cause is inferred; the new test shows the same loss.

**Fix.** Requests and offers use the oldest path, which is BLE while that is connected. The wire format is unchanged.

**Test.** `MultipathStreamTest.controlSegmentArrivesThoughThePeerHasSilentlyLeftTheWifiPath`
