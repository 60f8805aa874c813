# `check` blamed carriers after a facility's machine was replaced

A tester replaced the machine of a member who had shown a note. A carrier kept that note for its grace period, and `check` gave `FAILED`.

**Cause.** A carrier has a grace period only for a note that a member has shown, and that showing was in the lost history.

**Fix.** A note may have been shown if a member's history is incomplete. A copy that outlives the grace period is still a violation.

**Test.** `GracePeriodCheckTest.carrierHasAGracePeriodIfAShowingMayBeInLostHistory`.
