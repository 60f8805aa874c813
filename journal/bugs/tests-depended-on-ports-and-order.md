# Tests that depended on ports, on their order or on a few wall seconds

The tests outside `android` were read for such dependencies, and repeated on a few shared cores at a load average of
100 to 280 on 32 cores. Of those that are not `@Paced`, only `DemoIT` failed. Reading found the other rows.

| Test | Cause | Fix |
| --- | --- | --- |
| Browser tests | A JVM's tests share one browser, and Linux picks a listening port from about 7,000. A node on an earlier node's port had its origin, and so its `localStorage` with French or Swahili selected. | A page clears what earlier tests stored. `BrowserTest` failed 3 of 4 cases before. |
| Report and live view tests | Their waits had Awaitility's default of 10 s, or a minute if a node test had run earlier in the JVM. | `PageBrowser` always waits a minute, also for ChromeDriver's start. |
| `DemoIT`, with a signal | The demo sends its referral by HTTP. In the simulator, the second courier takes a copy before the upload only if that happens by virtual second 450, which was wall second 3.75. One run sent it at 480, and the first courier brought the receipt. | The test runs at speed 15 instead of 120. Loaded runs then sent it at virtual second 149. |
| `LiveViewIT` | It polled for two statuses that last about 2 s each. | The page records every visible status. |
| `WeightAgreementTest`, ChromeDriver | They probed a port, closed it and bound it later. | `PortAllocator`, now in `core`'s test jar. |
| `ReplayUplinkIT`, pauses and kills | Like `UnpacedFaultIT`, it needs each restart within 15 s. | It is `@Paced`. No limit changed. |
| The codecs' properties | They had no seed. 100,000 tries of each found nothing. | Seed 1. |

**The paced tests still need a quiet machine.** Started together on a loaded one, `BlackBoxIT`'s lost machine twice had no
`streams_resumed`: its cluster made 20 to 30 syncs a second, and stayed near virtual second 370 for half a minute. Beside the other paced
tests on 12 cores it passed, but lagged by up to 17 s. It therefore has the tag `exclusive`, and `.ci/run` runs it alone, which
adds three minutes. `ViolationReportIT` failed in the same two batches, once with 23 s for its save and restart, against its limit
of 15 s. Its other runs needed 2 to 9 s.

**Margins under that load, unchanged.**

| Test | Measured | Limit |
| --- | --- | --- |
| `HubIT`, upload within the signal | 5.4 s | 30 s |
| `GatewayIT` and `DireWolfIT`, longest wait for a receipt | 55 s and 41 s | 300 s |
| `ReplayUplinkIT`, notes shown before the last fault | about 16 | 200 |
| `ReplayStopIT`, share of the scenario at the stop | 14% | 100% |

**Wrong guess.** The burn tests key hash maps by `TestDevice`, which has an identity hash. The loops over them that were
read only record or check, so their order does not change a run.
