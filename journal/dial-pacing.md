# Dialing: pace by cost, not by the size of the group

Release 0.3.0 had three dialing rules: one for pairs, the crowd's partner rounds, and a trigger that
only real nodes ran. A star of 19 workers stalled between them.

Now features only say how much they need a neighbor. Urgent requests, and first sessions outside a
crowd, are dialed at once. The rest draw link time from a token bucket, so the same code is immediate
on a LAN, where a session takes milliseconds, and takes minutes among 400 handsets. A fixed two-minute
interval was rejected without a run, because it would also apply to a LAN.

| Attempt | Result |
| --- | --- |
| The bucket may spend all energy above the reserve of routine notes in 8 h | A clinic on `android-slow` synchronized with its two other phones after every visitor, spent up to 70 mW, and had its radio off for hours. Urgent 24 h ratio .76, against .91 with no permanent neighbors. |
| Only energy above the listening forecast, in 4 h, with the reserves of [handset-listening](handset-listening.md) | .84; `periodic` has .78. Kept. |
| One invitation count in the advert, reported when a session opens | A visitor's own session made news, so it dialed up to three more times. |
| The count is also updated within the session | Kept. |

The clinic still spends 13 to 20 J on each visitor whose backlog starts a Wi-Fi group, and is at or below
the floor for the second half of each charge. That is the remaining loss with permanent neighbors on the
slow radio. On `android` the ratio is .939 at 3.8 mW.
