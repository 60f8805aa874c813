# A node of 0.4.0 refused the OpenRosa forwarder

**Found by** a tester.

**Symptom.** `vikela inbox --openrosa` exited with "unknown field only_submissions" and submitted nothing.

**Cause.** The report of its position has a field that 0.4.0 does not know.

**Fix.** After a 400, the position is reported without that field.

**Cost.** One more call for each report to such a node.

**Test.** `ForwarderFailureTest.positionIsReportedToADeviceThatRefusesOnlySubmissions`
