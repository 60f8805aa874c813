# A full disk made a handset scan until its battery was empty

A tester replayed a lone handset whose note expired on a full disk. Discovery used 3,304 J instead of about 460 J, and
the radio was dead for a day.

**Cause.** A failed commit reloads the device and holds all timers for five minutes. Each load starts a continuous
probe, whose end was one of those timers.

**Fix.** The timers of scans, dials and links need no commit, and are never held. Probing only at boot would have left
searches and manual scans running. Each reload also repeats the open sessions, so the other timers retry hourly while
the store reports no more space. Beside a neighbour for three days, that second change lowered the sessions' energy from
342 J to 138 J.

A neighbour whose sessions need a commit still caused a loop: each reload made it a new contact, which is dialled at
once. Three such days cost 2,738 J of sessions, against 31 J with free space, and the neighbour 2,343 J. A backoff for
each such peer now outlives the reload, and ends with the next commit or with free space. That leaves 112 J and 133 J,
and lowers the total from 3,913 J to 2,699 J. One backoff for all peers would miss a short contact with the clinic.

**Cost.** A note that arrives during the hold may get an uncertain age that is up to an hour too high. A device whose
disk stays full dials such a neighbour only every 30 minutes.

**Test.** `CommitBackoffTest`, `DeviceTest.probeEndsWhileAFullDiskHoldsTheTimers` and
`deviceReloadsHourlyOnAFullDiskAndResumesSoonAfterItHasSpace`.
