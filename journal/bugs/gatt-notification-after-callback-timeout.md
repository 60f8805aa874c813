# The GATT server sent a notification while another was pending

`RadioMeasurementTest` failed on API 26 with "two notifications overlap", in a full CI run and in 2 of 22 tests under load.

**Cause.** When a notification's callback did not arrive within 20 s, the link closed, and the server sent the empty packet
that asks the client to disconnect. The platform still had the first notification. The test ends with two `vikela`
processes, during which the fake radio's clock stands still with a link open. It failed if they took over 20 s.

**Fix.** An operation that gets no callback fails all later ones on its connection. The client's own timeout ends the link.

**Test.** `GattOperationsTest.noOperationStartsAfterOneWhoseCallbackDidNotArrive`. With a pause of 26 s in place of the
two processes, the measurement test failed in 6 of 6 runs before the fix and in 0 of 6 after it.
