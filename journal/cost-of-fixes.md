# What the fixes after 0.4.0 cost

Runs of `simulate` on `scenario generate district --seed 34`, with defaults. For `46df0419`, the seeds 1 to 3 of
`simulate` show the noise; the other commits ran seed 1. No run had a violation. That scenario has no facilities or
faults; [the wipes](facility-wipes.md) measure those.

| | `46df0419` | `301fe67e` | `2bb24c43` |
| --- | --- | --- | --- |
| Urgent notes within 24 h, over the oracle's | 0.927 to 0.930 | 0.927 | 0.929 |
| Within 72 h | 0.991 to 0.992 | 0.991 | 0.992 |
| Discovery power, mW | 3.9 | 3.9 | 3.9 |
| Transfer power, mW | 2.0 to 2.1 | 2.0 | 2.0 |
| A session's control bytes, p50 | 6,783 to 6,815 | 6,751 | 6,815 |
| A device's state in MB, p50 | 2.30 to 2.31 | 2.32 | 2.31 |
| Unmet requests, of 4,179 | 528 to 543 | 605 | 569 |

At `228348f4`, `de32b48a` and `266853ea`, every figure is as at `2bb24c43`.

The rise in unmet requests is outside that range. One run of each commit points to two library fixes: 528 are unmet
before `bb60b441`, which keeps last copies, 556 with it, and 605 six commits later at `cd5f6233`, which unblocks downloads
and fetches substitutes. Which of their rules costs this was not traced. It is not the one that lets a download take another's space:
without it, `2bb24c43` also leaves 569 unmet.

A run does not report the use of caches, so a temporary patch printed each device's `LibraryStatus` at its first step of day 21.
Of 6,000 GB, `46df0419` used 5,640 GB for 172,005 whole copies, and `266853ea` used 5,626 GB for 172,986.
