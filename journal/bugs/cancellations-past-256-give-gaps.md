# Many cancellations froze the destination, and then gave gaps

**Found by** the tester of limits.

**How it showed.** 120 separate cancellations in one backlog blocked the clinic's API for a minute. Of 270, it listed 14 as gaps.

**Cause.** Every earlier placeholder was applied again for each note, each of its ranges read the stream's row again, and reading a row was quadratic.
The row had the header's limit of 256 ranges, so those repeats pushed out the ranges that were still needed.

**Fix.** Ranges are merged through a sorted index, once for each header. The destination keeps them all, and only headers and summaries are limited.
A note applies the placeholders whose cancellation is not stored, and the last eight, whose proofs are only in the heap.

**Cost.** About 13 bytes of flash for each range beyond 256. No format changes.

**Tests.** `BacklogLimitTest`. The scripts measure the time.
