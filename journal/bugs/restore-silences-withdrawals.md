# Withdrawals were silent after a restore

A tester restored a phone to a backup from before an alert and a chart, and withdrew both. Neither withdrawal rang.

**Cause.** A missing mark counted as proof that the alert never rang, or that the title was never whole.

**Fix.** A handset that was ever fenced announces every withdrawal of a title that arrives, and of every alert for its
village. Two narrower designs were rejected unbuilt. The commit counter has no room for a library's titles. Ending the
rule once the catalog is confirmed fails if a stale peer confirms it.

**Cost.** Such a handset also gets notices for titles that it never had. After a wipe, all earlier withdrawals ring
once. [A replacement handset](replacement-handset-gets-no-withdrawal-notice.md) follows the same rule. No format changes.

**Test.** `WithdrawalNoticeTest`
