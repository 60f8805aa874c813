# A retired or replaced handset keeps advertising

**Problem.** It turned its radio off, so it never heard of a later revocation, and its notes never locked.

| Option | Verdict |
| --- | --- |
| It scans and dials | It lacks the next group key, so every advert is a stranger's, and it would dial them all. |
| It advertises as before | Each neighbour dials an unresolved address again and again, and those dials precede its paced ones. |
| Lock at retirement | A returned phone's notes would need the programme's key. |
| **Its advert says that it is withdrawn, and names its generation** | Chosen. Only a device that knows of its revocation dials it. |

`WithdrawnHandsetTest` counts no frame in a day before the revocation, and none in a day after the lock. A 0.5.0 neighbour takes the
advert for an unknown device's, and dials it with its usual backoff until it is upgraded. The handset advertises once a second, and never scans.
