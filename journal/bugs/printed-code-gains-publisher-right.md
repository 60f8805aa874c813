# A printed code gained the right to publish

A review of the manual found that `invite` gave a changed invitation a new code, while `sync` and `edit` kept it. Whoever
held an ordinary worker's card could thus enrol as a publisher.

**Cause.** `RegisterSync` kept the code for every edit.

**Fix.** An invitation that gains the right gets a new code, which both commands print. Other corrections still keep the code,
so that a corrected spelling invalidates no card.

**Cost.** That card must be printed again.

**Test.** `SyncCommandTest.invitationThatGainsThePublisherRightGetsANewCode`.
