# Weekly visitors were shown as cut off

A tester's workers visited headquarters every Monday. Their village was `cut_off` on four days of seven.

**Cause.** A visit's second session replaced a report that was minutes old, and that became the usual silence.

**Fix.** The [history of silences](second-cut-off-not-shown.md). In the second week its single long silence counts,
because the device has been known for no other time.

**Cost.** None.

**Test.** `FleetTest.weeklyVisitorsWithSeveralSessionsAreNotCutOff`.
