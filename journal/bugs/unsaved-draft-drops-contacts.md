# An unsaved draft on a full disk reset every link once a second

A tester left a draft whose photos did not fit. A saved urgent note of 30 kB then did not leave in a contact of 60 s.

**Cause.** Each failed commit reloads the device, which resets its links. The page repeated the draft's write every second.
Read marks, rung marks, the record of a damaged listing, and the form writes behind `/answers` were repeated at each poll.

**Fix.** These writes go through `DeviceAccess.applyBackoff`. After a failure, `WriteBackoff` refuses the same write without a
transaction for 15 s, doubling up to 5 minutes. More free space or a smaller draft ends the wait. It is in the node
because a page cannot see the failures behind `/answers`, and because it then covers all tabs. Sending a note is never deferred.

**Cost.** A write that would fit again without a rise in free space waits up to 5 minutes. Each attempt still resets the links.
Devices hosted by a replay have no backoff.

**Test.** `WriteBackoffTest`, on drafts: 3 resets in 60 s, against 60.
