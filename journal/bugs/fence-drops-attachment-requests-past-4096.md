# A fence dropped the requests for attachments beyond 4,096

**Found by** a tester, from reading the code.

**How it showed.** Of 4,400 pending attachments, 512 never arrived after the clinic lost its counter.

**Cause.** All requests entered one bounded log at once, which dropped its oldest.

**Fix.** A request that would push out an own one waits in a table, until that one has reached its sender or has travelled for a day. Requests for pending attachments go first.

**Cost.** One new table, which is empty below the limit. Behind a carrier or a hub, each further 4,096 requests wait a day.

**Test.** `BacklogLimitTest`.
