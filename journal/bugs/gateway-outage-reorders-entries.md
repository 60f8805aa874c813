# A gateway's outage reordered entries

**Found by** a tester.

**Symptom.** A gateway answered 504 after 1 s, for 35 s. Note 16 reached the receiver before note 0.

**Cause.** Each failed attempt was followed by up to 64 probes, so the outage was likely to end during one.

**Fix.** A 502 or 504 ends the probing until the first entry has failed again. That left one probe for each attempt, so a
probe now also needs a HEAD request to have been answered before the failed attempt. Treating both statuses as outages was
rejected: an entry that crashes or stalls the server gets them too, and would block all others.

**What remains.** An outage that fails exactly the first k posts, and answers HEAD as usual, looks like one bad entry until
another is posted. Any rule that passes a bad entry after k failures reorders in that outage. Likewise, a server may
always fail HEAD, so every 20th attempt probes regardless.

**Cost.** A webhook gets HEAD requests after four failures. Each further entry that always gets 502 or 504 delays later
ones by up to a minute. If HEAD always fails, a bad entry delays them by up to 20 minutes.

**Test.** `ForwarderFailureTest.gatewayOutageThatEndsAfterAProbeKeepsTheOrder`,
`gatewayOutageThatEndsJustBeforeAProbeKeepsTheOrder` and `entryThatAloneFailsIsSetAsideIfEveryHeadRequestFails`.
`outageOfOnlyPostsThatEndsJustBeforeAProbeKeepsTheOrder` is expected to fail.
