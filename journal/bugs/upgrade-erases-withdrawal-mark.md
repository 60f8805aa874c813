# The upgrade removed withdrawal marks

**Found by** a tester.

**Symptom.** Release 0.4.0 marked the submissions of every earlier version of a withdrawn form. After the upgrade they
looked valid.

**Cause.** [The narrower rule](withdrawal-marks-earlier-versions.md) also applied to withdrawals that were made under
the former one.

**Fix.** A withdrawal that states no retraction count is from 0.4.0 or earlier, and keeps its meaning on every device.

**Cost.** Such a withdrawal still marks sound earlier versions.

**Test.** `PublisherLogsTest.onlyAWithdrawalWithoutARetractionCountMarksEarlierVersions`
