# The photo of a colleague's reply went from `expired` to `complete`

A tester's lead, which a test reproduced. The reply was addressed to the member herself, and its sender also shared it with their facility.

**Cause.** Members copy a shared reply's fragments at any age, but only a note to a facility [waited for a sync](unoffered-attachment-shown-expired.md).

**Fix.** An attachment of a reply from a colleague waits for a sync with the members of their common facilities too.

**Cost.** Tag 14 of an attachment set; a reply that an earlier build stored lacks it. The destination cannot tell whether a
colleague's reply is shared, so a lost photo of any such reply is reported up to 30 days later.

**Test.** `ColleagueReplyAttachmentTest`.
