# Tests that a fix in another package broke

Each failed a full run of `.ci/run`, since its fix had been merged after the tests of its own package only.

| Test | Cause | Change |
| --- | --- | --- |
| `WebAppSourceTest` | A skip's reason was an English literal in the app. | It is in the catalog. |
| `ArchitectureTest.tableIdsAreUnique` | A new table of the core had an id of the host's range. | It has 1089. |
| `OpenApiTest` | The field `current` was not described. | It is. |
| `DamagedNodeTest` | It expected a cursor to get a retried note twice, which was a bug. | That cursor gets nothing, and a new one gets the intact note. |
| `EarlierReleaseTest`, `InterruptedUpgradeTest` | A suspended title now has a notice, which the captured answers lack. | The comparison omits such notices. |
| `BurnTest`, seed 5455 | The run lacked the rare event that the test requires, probably as receipts had grown. The promises held. | None. Later changes of the headers brought the event back; the run is deterministic. |
| `InboxPropertiesTest` | Retracting an undelivered correction now retracts its other versions too, and the history did not know those retractions. | It records and checks them, and requires that they concern the same referral. |

One run also failed because the JDK was upgraded under it.
